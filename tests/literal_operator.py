"""An operator who knows only the status, and so shows whether its advice is safe and complete."""

import re
import time

from harness import PATIENCE, Cluster, run

_LEAST_HARMFUL_FIRST = ("reclaim-disks", "erase-disks", "drain", "remove --force")
_TIME_TO_SETTLE = 5  # The same advice must stand so long before it is followed.


def _advice(status: dict) -> set[tuple[str, ...]]:
    """Each command that a sentence quotes. Those for an owner go to each that it names."""
    commands: set[tuple[str, ...]] = set()
    for sentence in status["problems"] + status["warnings"]:
        names = sentence.rpartition(": ")[2].split(", ")
        for quoted in re.findall("`poolkv ([^`]+)`", sentence):
            words = tuple(quoted.split())
            if quoted in ("drain", "remove --force"):
                commands |= {(*words, name) for name in names}
            elif words[0] in _LEAST_HARMFUL_FIRST:
                commands.add(words)
    return commands


def _harm(command: tuple[str, ...]) -> int:
    return [" ".join(command).startswith(each) for each in _LEAST_HARMFUL_FIRST].index(True)


def follow_the_status(fleet: Cluster) -> list[str]:
    """Runs one advised command after another until none is left, and returns those it has run."""
    given: list[tuple[str, ...]] = []
    advice: set[tuple[str, ...]] = set()
    since = began = time.monotonic()
    while time.monotonic() < began + 4 * PATIENCE:
        status = fleet.status()
        if (latest := _advice(status) - set(given)) != advice:
            advice, since = latest, time.monotonic()
        if status["healthy"] and not advice:
            return [" ".join(command) for command in given]
        if advice and time.monotonic() > since + _TIME_TO_SETTLE:
            command = min(advice, key=lambda each: (_harm(each), each))
            # A drain may never end, and a refusal is worth another try later.
            done = run("poolkv", *command, "--timeout", "10s", "--dir", fleet.dir)
            if done.returncode == 0 or command[0] == "drain":
                given.append(command)
            elif b"`poolkv drain" in done.stderr:
                given = [each for each in given if each[0] != "drain"]
        time.sleep(0.2)
    raise AssertionError(f"after {given}, the status still says: {fleet.status()['problems']}")
