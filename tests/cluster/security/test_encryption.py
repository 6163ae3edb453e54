"""What shows on the wire between owners."""

import json
import os
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from harness import MIB, Node, output_of, put_eventually


def shows_on_the_wire(owner):
    """Whether a value that is put there is seen in some packet."""
    every_protocol, force_buffer_size = socket.htons(3), 33
    store, value = owner.connect(), os.urandom(32)
    with store, socket.socket(socket.AF_PACKET, socket.SOCK_RAW, every_protocol) as tap:
        tap.setsockopt(socket.SOL_SOCKET, force_buffer_size, 256 * MIB)
        put_eventually(store, "key", value)
        with suppress(BlockingIOError):
            while value not in tap.recv(MIB, socket.MSG_DONTWAIT):
                pass
            return True
    return False


@pytest.mark.parametrize(
    ("flags", "shows"), [([], False), (["--owner-flags=--encrypt-data=false"], True)]
)
def test_poolkv_up_encrypts_values_unless_told_otherwise(
    own_network: None, tmp_path: Path, flags: list[str], shows: bool
) -> None:
    shape = ["--masters=1", "--owners=2", "--pool=32MiB", *flags]
    output_of("poolkv", "up", "--dir", tmp_path, "--detach", *shape)
    try:
        entries = json.loads((tmp_path / "cluster.json").read_text())["owners"]
        assert [shows_on_the_wire(Node(entry, tmp_path)) for entry in entries] == [shows] * 2
    finally:
        output_of("poolkv", "down", "--dir", tmp_path)


def test_a_link_is_encrypted_if_either_end_asks(own_network, start_cluster):
    cluster = start_cluster(masters=1, owners=2, links="plain")
    assert all(map(shows_on_the_wire, cluster.owners))
    cluster.owners[0].restart([*cluster.owners[0].argv, "--encrypt-data"])
    cluster.tool("wait", "o0")
    assert not any(map(shows_on_the_wire, cluster.owners))


@pytest.mark.parametrize(("flags", "shows"), [([], False), (["--encrypt-data=false"], True)])
def test_values_that_leave_the_machine_are_encrypted(own_network, start_cluster, flags, shows):
    subprocess.run(["ip", "address", "add", "10.0.0.1/24", "dev", "lo"], check=True)
    cluster = start_cluster(masters=1, owners=2)
    for number, owner in enumerate(cluster.owners, 1):
        owner.argv = [word for word in owner.argv if word != "--encrypt-data"]
        owner.restart([*owner.argv_with("--listen", f"10.0.0.{number}:7200"), *flags])
        cluster.tool("wait", owner.name)
    assert [shows_on_the_wire(owner) for owner in cluster.owners] == [shows] * 2
