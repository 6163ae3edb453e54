"""Bugs 73 to 77, and 78: the tool does what it says, and the guide's steps work."""

import os
import shutil
import socket
import subprocess
from contextlib import ExitStack, suppress

from harness import (
    BIN,
    KIB,
    MIB,
    PATIENCE,
    complaint,
    output_of,
    payload,
    put_eventually,
    read,
    running,
    wait_until,
)
from hosts import master_address, masters_at
from network import dropping

MASTERS = masters_at("m0", "m1", "m2")


def start_fleet(hosts, masters=MASTERS):
    started = hosts.found(masters, "--shards", 6)
    owners = [hosts.start_owner(host, masters) for host in range(3)]
    for owner in owners:
        hosts.await_health(masters, owner.name)
    return started, owners


def test_a_put_takes_only_what_is_left_on_its_standard_input(hosts):
    _, owners = start_fleet(hosts)
    (hosts.dir / "input").write_bytes(b"head\nbody\n")
    put = ("poolkv", "put", "key", "-", "--socket", owners[0].socket, "--timeout", f"{PATIENCE}s")
    with (hosts.dir / "input").open("rb", buffering=0) as file:
        file.read(5)
        output_of(*put, stdin=file)
    assert "cannot read" in complaint(*put, preexec_fn=lambda: os.close(0))
    assert read(hosts.connect(owners[1]), "key") == b"body\n"


def test_a_put_waits_for_a_pipe_that_does_not_block(hosts):
    _, owners = start_fleet(hosts)
    value = payload(0, 16 * MIB)  # So that the pipe runs empty many times.
    put = ("poolkv", "put", "key", "-", "--socket", owners[0].socket, "--timeout", f"{PATIENCE}s")
    output_of(*put, input=value, preexec_fn=lambda: os.set_blocking(0, False))
    assert read(hosts.connect(owners[1]), "key") == value


def test_a_drain_fails_if_its_owner_restarts(hosts):
    _, owners = start_fleet(hosts)
    store = hosts.connect(owners[0])
    for number in range(20):
        put_eventually(store, f"key {number}", payload(number, KIB), pin=True)

    def state():
        return [each["state"] for each in hosts.status(MASTERS).get("owners", [])][:1]

    drain = [BIN / "poolkv", "drain", "o0", "--masters", ",".join(MASTERS.values())]
    with ExitStack() as stack:
        with dropping("tcp dport 7200"):
            tool = stack.enter_context(running(*drain, "--timeout", "30s", stderr=subprocess.PIPE))
            wait_until(lambda: state() == ["draining"], "the drain has begun")
            owners[0].kill()
            owners[0].restart()
            wait_until(lambda: state() == ["live"], "its successor has joined")
        assert tool.wait(PATIENCE) == 1
        assert "restart" in tool.stderr.read()


def test_the_latest_events_count_the_fences(hosts):
    _, owners = start_fleet(hosts)
    owners[0].kill()
    owners[0].restart()
    hosts.await_health(MASTERS, "o0")
    wait_until(lambda: hosts.status(MASTERS).get("latest_events", {}).get("0") == 1, "it counts")


def test_the_only_master_can_move_if_its_owners_are_told_first(hosts):
    before, after = masters_at("m0"), {"m0": master_address(5)}
    (master,), owners = start_fleet(hosts, before)
    store = hosts.connect(owners[0])
    put_eventually(store, "key", b"value", pin=True)
    assert hosts.tool(before, "add-master", "m0", after["m0"]).returncode == 0
    wait_until(
        lambda: "silent owners: o0, o1, o2" in hosts.tool(before, "status").stdout, "they know"
    )
    master.terminate()
    hosts.start_master("m0", after)
    hosts.await_health(after)
    assert read(store, "key") == b"value"


def test_a_reset_right_after_the_loss_leaves_no_group_stopped(hosts):
    masters, _ = start_fleet(hosts)
    wait_until(lambda: all(each["leads"] for each in hosts.status(MASTERS)["masters"]), "all lead")
    lost = masters[1:]
    for master in lost:
        master.kill()
        shutil.rmtree(master.data_dir)
    for master in lost:
        master.restart()
    reset = ("reset", "--without", ",".join(master.name for master in lost))
    wait_until(lambda: hosts.tool(MASTERS, *reset).returncode == 0, "the reset succeeds")
    hosts.await_health(MASTERS)


def test_a_rolling_restart_can_turn_encryption_on(start_cluster):
    cluster = start_cluster(owners=3)
    values = {f"key {number}": payload(number, 64 * KIB) for number in range(30)}
    store = cluster.connect(0)
    for key, value in values.items():
        put_eventually(store, key, value, pin=True)
    for owner in cluster.owners:
        owner.terminate()
        owner.restart([*owner.argv, "--encrypt-data"])
        cluster.tool("wait", owner.name)
    assert {key: read(store, key) for key in values} == values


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


def test_a_link_is_encrypted_if_either_end_asks(own_network, start_cluster):
    cluster = start_cluster(masters=1, owners=2)
    assert all(map(shows_on_the_wire, cluster.owners))
    cluster.owners[0].restart([*cluster.owners[0].argv, "--encrypt-data"])
    cluster.tool("wait", "o0")
    assert not any(map(shows_on_the_wire, cluster.owners))
