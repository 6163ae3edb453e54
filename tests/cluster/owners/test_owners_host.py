"""An owner looks after itself when its host gets in its way."""

import os
import socket
from pathlib import Path

import pytest

from harness import put_eventually, read, wait_until
from hosts import masters_at
from network import add_address, between, dropping


@pytest.fixture
def owner(hosts):
    masters = masters_at("m0")
    hosts.found(masters, "--shards", 1, "--replicas", 1)
    owner = hosts.start_owner(0, masters, pool_mib=16)
    owner.kill()
    (hosts.dir / "run").mkdir()
    owner.socket = str(hosts.dir / "run" / "owner.sock")
    owner.restart(owner.argv_with("--socket", owner.socket))
    put_eventually(hosts.connect(owner), "key", b"value")
    return owner


def take_folder_away(path):
    folder = Path(path).parent
    folder.rename(folder.with_name("gone"))


@pytest.mark.parametrize("delete", [os.unlink, take_folder_away])
def test_a_deleted_socket_is_made_again(hosts, owner, delete):
    early = hosts.connect(owner)
    delete(owner.socket)
    assert read(hosts.connect(owner), "key") == read(early, "key") == b"value"
    wait_until(lambda: "made the socket" in owner.log(), "the log says so")


def test_an_owner_is_not_ready_while_another_program_has_its_path(hosts, owner):
    wait_until(owner.is_ready, "it is ready")
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as other:
        other.bind(str(hosts.dir / "other.sock"))
        other.listen(socket.SOMAXCONN)
        os.rename(hosts.dir / "other.sock", owner.socket)
        wait_until(lambda: not owner.is_ready(), "it is not ready")
        wait_until(lambda: "is in use" in owner.log(), "the log says why")
    wait_until(owner.is_ready, "it is ready again")
    assert read(hosts.connect(owner), "key") == b"value"


def test_an_owner_says_that_its_network_has_no_way_to_the_masters(hosts):
    masters, fast = {"m0": "10.1.0.1:7100"}, "10.2.0.2"
    add_address("10.1.0.1")
    add_address(fast)
    hosts.format("m0", masters, "--shards", 1, "--replicas", 1)
    hosts.start_master("m0", masters, "--insecure")
    with dropping(*between(masters["m0"], fast)):
        owner = hosts.start_owner(0, masters, "--insecure", "--advertise", f"{fast}:7200")
        owner.kill()
        owner.restart(owner.argv_with("--listen", f"{fast}:7200"))
        wait_until(lambda: f"dialled from {fast}, " in owner.log(), "the log names the cause")
        owner.kill()
        owner.restart(owner.argv_with("--listen", "0.0.0.0:7200"))
        put_eventually(hosts.connect(owner), "key", b"value")
