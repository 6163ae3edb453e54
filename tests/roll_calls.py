"""Masters that have restarted together: whom they wait for, and the order that excuses those."""

from __future__ import annotations

import re
import subprocess
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager

from harness import Node, run, wait_until

# One of these is in the log of a master that has waited for five seconds.
REASONS = ("the roll call of", "have stopped")


@contextmanager
def paused(nodes: Iterable[Node]) -> Iterator[None]:
    with ExitStack() as pauses:
        for node in nodes:
            pauses.enter_context(node.paused())
        yield


def has_led(master: Node) -> bool:
    """In its latest run."""
    return bool(re.search(r"leads [1-9]\d* groups", re.split(r"read \d+ groups", master.log())[-1]))


def assert_none_elects(*masters: Node, meanwhile: Callable[[], object] = lambda: None) -> str:
    """From their start until each has logged why, once more. Masters that may elect do so in about
    a second. Gives what they have logged meanwhile.
    """
    starts = {master: len(master.log()) for master in masters}

    def news() -> list[str]:
        return [master.log()[start:] for master, start in starts.items()]

    def have_said_why() -> bool:
        meanwhile()
        assert not any(master.is_ready() for master in masters), "they have gone on"
        return all(any(reason in text for reason in REASONS) for text in news())

    wait_until(have_said_why, "each master logs why it waits")
    assert not any(map(has_led, masters))
    return "".join(news())


def awaited(status: dict, kind: str) -> dict[str, list[str]]:
    """The `awaited_masters`, `awaited_owners` or `objectors` of each master that has some."""
    return {call["master"]: call[kind] for call in status.get("roll_call", []) if call[kind]}


def recover(master: Node, *flags: object) -> subprocess.CompletedProcess[str]:
    return run("poolkv", "recover", "--data-dir", master.data_dir, *flags, text=True)


def excuse(masters: Iterable[Node], *flags: object) -> None:
    for master in masters:
        done = recover(master, *flags)
        assert done.returncode == 0, done.stderr


def await_refusal(master: Node, *flags: object, saying: str) -> str:
    """Until its links are up, it may refuse for another reason. Gives the whole refusal."""
    refusals: list[str] = []

    def is_refused() -> bool:
        done = recover(master, *flags, "--timeout", "1s")
        assert done.returncode != 0, done.stdout
        refusals.append(done.stderr)
        return saying in done.stderr

    try:
        wait_until(is_refused, f"the tool says '{saying}'")
    finally:
        print(*set(refusals))  # pytest shows this only for a test that failed.
    return refusals[-1]
