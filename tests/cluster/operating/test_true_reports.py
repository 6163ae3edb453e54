"""Bugs 73 to 78, 103, and 105 to 107: the tool does what it says, and the guide's steps work."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness import (
    BIN,
    KIB,
    MIB,
    PATIENCE,
    complaint,
    metric,
    output_of,
    payload,
    put_eventually,
    read,
    run,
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


def drain(hosts, owner):
    done = hosts.tool(MASTERS, "drain", owner.name, "--timeout", f"{PATIENCE}s")
    assert done.returncode == 0, done.stderr


def test_a_drain_waits_for_an_undecided_put_that_names_its_owner(hosts):
    hosts.found(MASTERS, "--shards", 6, "--replicas", 1)
    writer, holder = owners = [hosts.start_owner(host, MASTERS) for host in range(2)]
    for owner in owners:
        hosts.await_health(MASTERS, owner.name)
    drain(hosts, writer)  # So that it keeps none of its puts itself.
    store = hosts.connect(writer)

    def puts(result):
        return metric(writer, f'puts_total{{result="{result}"}}')

    def is_decided():
        return puts("saved") + puts("refused")

    with ThreadPoolExecutor() as threads:
        with dropping(f"ip saddr {writer.address.split(':')[0]} tcp dport 7100"):
            threads.submit(store.put, "key", b"value", pin=True, timeout=PATIENCE)
            wait_until(lambda: metric(holder, "passing_bytes") or is_decided(), "it is sent")
            drain(hosts, holder)
            holder.kill()
        wait_until(is_decided, "the put is decided")
    assert not puts("saved")


def test_a_drain_does_not_end_for_an_owner_that_cannot_say_what_it_has_taken(hosts):
    _, owners = start_fleet(hosts)

    def is_told_why():
        done = hosts.tool(MASTERS, "drain", owners[0].name, "--timeout", "1s")
        assert done.returncode != 0
        return "it is silent" in done.stderr

    with owners[0].paused():
        wait_until(is_told_why, "the tool says what it waits for")
    drain(hosts, owners[0])


def test_the_status_does_not_call_the_padding_of_pins_saved(hosts):
    _, owners = start_fleet(hosts)
    put_eventually(hosts.connect(owners[0]), "key", b"tiny", pin=True)
    told = "8B saved and 0B cached; pins take up 8KiB"
    wait_until(lambda: told in hosts.tool(MASTERS, "status").stdout, "the status tells them apart")


def test_of_several_ups_in_one_folder_one_succeeds_and_the_others_say_why(tmp_path):
    up = ("poolkv", "up", "--dir", tmp_path, "--detach", "--pool", "16MiB", "--shards", 6)
    with ThreadPoolExecutor(6) as threads:
        ups = [threads.submit(run, *up, text=True) for _ in range(6)]
    try:
        refusals = [each.result().stderr for each in ups if each.result().returncode != 0]
        assert len(refusals) == len(ups) - 1, refusals
        assert all("is starting" in each or "is running" in each for each in refusals), refusals
        output_of("poolkv", "wait", "--dir", tmp_path)
    finally:
        run("poolkv", "down", "--dir", tmp_path)


@pytest.mark.parametrize("setting", ["replicas = 3", "shards = 48", 'max_value = "1MiB"'])
def test_a_master_does_not_run_with_a_setting_that_its_fleet_lacks(hosts, setting):
    masters, _ = start_fleet(hosts)
    config = hosts.dir / "master.toml"
    argv = [*masters[0].argv, "--config", str(config)]
    config.write_text(setting)
    masters[0].restart(argv)
    assert masters[0].exit_status() == 2
    assert "but this fleet was formatted with" in masters[0].log()

    config.write_text('replicas = 2\nshards = 6\nshard_replicas = 0\nmax_value = "64MiB"')
    masters[0].restart(argv)
    hosts.await_health(MASTERS, masters[0].name)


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


def test_a_new_founding_right_after_the_loss_leaves_no_group_stopped(hosts):
    masters, _ = start_fleet(hosts)
    wait_until(lambda: all(each["leads"] for each in hosts.status(MASTERS)["masters"]), "all lead")
    lost = masters[1:]
    for master in lost:
        master.kill()
        shutil.rmtree(master.data_dir)
    for master in lost:
        master.restart()
    for master in masters:
        master.kill()
        shutil.rmtree(master.data_dir, ignore_errors=True)  # It may not have made it yet.
    hosts.found(MASTERS)
    hosts.await_health(MASTERS)


def test_a_rolling_restart_can_turn_encryption_on(start_cluster):
    cluster = start_cluster(owners=3, links="plain")
    values = {f"key {number}": payload(number, 64 * KIB) for number in range(30)}
    store = cluster.connect(0)
    for key, value in values.items():
        put_eventually(store, key, value, pin=True)
    for owner in cluster.owners:
        owner.terminate()
        owner.restart([*owner.argv, "--encrypt-data"])
        cluster.tool("wait", owner.name)
    assert {key: read(store, key) for key in values} == values
