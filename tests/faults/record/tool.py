"""The cluster as its operator sees it, through the `poolkv` tool."""

import contextlib
import json
import subprocess
import sys
import threading
import time
from collections import defaultdict

from faults.record.log import Log

PATIENCE = 60


class Stuck(Exception):
    """The cluster did not do by itself what it must."""


@contextlib.contextmanager
def noting_if_stuck(log: Log):
    try:
        yield
    except Stuck as stuck:
        log.write("violation", promise="recovery", text=str(stuck))


def wait_for(what: str, complaint, seconds: float = PATIENCE):
    """Waits until `complaint()` has nothing to say."""
    deadline = time.monotonic() + seconds
    while text := complaint():
        if time.monotonic() > deadline:
            raise Stuck(f"waited {seconds} s for {what}: {text}")
        time.sleep(0.1)


class Tool:
    def __init__(self, program: str, arguments: list[str]):
        self._program = program
        self.arguments = arguments
        self._follower: Follower | None = None
        self._heard: dict[int, set[int]] = defaultdict(set)  # Each group's sequence numbers.
        self._start: dict[int, int] = {}  # Where each shard's were when the following began.
        self._foundings = threading.Semaphore(0)  # Told, and not yet awaited.
        self.retired: set[str] = set()  # Nodes that are meant to stay removed.
        self.told: dict[str, set] = defaultdict(set)  # The digests in each kind of event so far.

    def command(self, *words: str) -> list[str]:
        return [self._program, *words, *self.arguments]

    def order(self, *words: str, seconds: float = PATIENCE) -> str | None:
        """The tool's complaint, if it has one. It is killed after `seconds`."""
        try:
            done = subprocess.run(
                self.command(*words), capture_output=True, text=True, timeout=seconds
            )
        except subprocess.TimeoutExpired:
            return f"`poolkv {' '.join(words)}` did not end"
        return f"`poolkv {' '.join(words)}` said: {done.stderr}" if done.returncode else None

    def status(self) -> dict | None:
        command = self.command("status", "--json")
        output = subprocess.run(command, capture_output=True, timeout=PATIENCE, check=False).stdout
        return json.loads(output) if output else None

    def ailment(self) -> str | None:
        """What keeps the cluster from full health, if anything."""
        status = self.status()
        if status is None:
            return "no status"
        if not status["healthy"]:
            return str(status["problems"])
        for node in status["masters"] + status["owners"]:
            if node["state"] != ("removed" if node["name"] in self.retired else "live"):
                return f"{node['name']} is {node['state']}"
        if status["under_replicated"]:
            return f"{status['under_replicated']} values are short of copies"
        return None

    @contextlib.contextmanager
    def following_events(self, log: Log):
        """Enter it before the first call, and leave it after the last. One `poolkv events` runs
        throughout. If the record then has every shard's every event in between, it says so."""
        self._log = log
        self._follower = Follower(self.command("events"), self._take)
        try:
            self._follower.await_start()
            self._start = self._latest_events()
            yield
            asked = log.clock.earliest()
            self._catch_up()
            log.write("caught_up", since=asked)
        finally:
            self._follower.stop()

    def await_word_of_founding(self):
        if not self._foundings.acquire(timeout=PATIENCE):
            raise Stuck("`poolkv events` does not tell that the fleet has been founded anew")

    def count_events(self, log: Log):
        """Writes down how many each shard has had, so that the later ones excuse nothing so far."""
        asked = log.clock.earliest()
        if (status := self.status()) and status["healthy"]:
            log.write("counted", since=asked, events=status["latest_events"])

    def _latest_events(self) -> dict[int, int]:
        latest = {}

        def complaint():
            status = self.status()
            if status is None or status["leaderless_shards"]:
                return "not every shard has a leader"
            latest.update({int(shard): n for shard, n in status["latest_events"].items()})
            return None

        wait_for("the number of events", complaint)
        return latest

    def _catch_up(self):
        latest = self._latest_events()

        def complaint():
            for shard, last in latest.items():
                for sequence in range(self._start[shard] + 1, last + 1):
                    if sequence not in self._heard[shard]:
                        return f"shard {shard} has had {last}, and number {sequence} was not told"
            return None

        wait_for("every event", complaint)

    def _take(self, event: dict):
        self._log.write("event", event=event)
        self.told[event["event"]].add(event.get("digest"))
        if event["event"] == "founding":  # The new fleet numbers its events from 1.
            self._heard.clear()
            self._start = dict.fromkeys(self._start, 0)
            self._foundings.release()
            return
        self._heard[event["group"]].add(event.get("sequence"))


class Follower:
    """One run of `poolkv events`."""

    def __init__(self, command: list[str], take):
        self._is_following = threading.Event()
        # Two pipes, or a notice could land in the middle of an event's line.
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        self._process = subprocess.Popen(command, **pipes)

        def copy_events():
            for line in self._process.stdout:
                if line.endswith("\n"):  # `stop` may cut the last one short.
                    take(json.loads(line))

        def copy_notices():
            for line in self._process.stderr:
                if "following" in line:
                    self._is_following.set()
                else:
                    print(line, end="", file=sys.stderr)

        self._copiers = [
            threading.Thread(target=copy, daemon=True) for copy in (copy_events, copy_notices)
        ]
        for copier in self._copiers:
            copier.start()

    def await_start(self):
        if not self._is_following.wait(PATIENCE):
            raise Stuck("`poolkv events` does not come to follow every shard")

    def stop(self):
        self._process.terminate()
        for copier in self._copiers:
            copier.join()
        self._process.wait()
