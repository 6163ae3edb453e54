"""A link between owners that can no longer work is given up."""

import subprocess
from contextlib import ExitStack

from harness import put_eventually, wait_until
from hosts import masters_at
from network import dropping


def connections(*selection: str) -> list[list[str]]:
    """Each begins with the bytes that are unread, and those that are unacknowledged."""
    command = ["ss", "-Htn", "state", "established", *selection]
    return [line.split() for line in subprocess.check_output(command, text=True).splitlines()]


def test_puts_resume_after_a_link_was_cut_in_the_midst_of_its_handshake(hosts):
    masters = masters_at("m0")
    hosts.found(masters)
    holder = hosts.start_owner(1, masters)
    wait_until(holder.is_ready, "the holder is up")
    host, port = holder.address.split(":")

    def is_in_a_handshake() -> bool:
        is_received = any(unread != "0" for unread, *_ in connections("src", holder.address))
        return is_received and all(sent == "0" for _, sent, *_ in connections("dst", host))

    with ExitStack() as cut:
        # The holder's kernel takes the greeting, and nothing answers it.
        with holder.paused():
            writer = hosts.start_owner(0, masters)
            wait_until(writer.is_ready, "the writer is up")
            wait_until(is_in_a_handshake, "the writer has probed the holder")
            rules = f"ip daddr {host} tcp dport {port}", f"ip saddr {host} tcp sport {port}"
            cut.enter_context(dropping(*rules))
        wait_until(lambda: not connections("src", holder.address), "the holder has hung up unheard")

    put_eventually(hosts.connect(writer), "key", b"value")
