"""Masters come and go while the cluster serves."""

import itertools
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pytest
from roll_calls import excuse

import poolkv
from harness import (
    KIB,
    PATIENCE,
    Node,
    complaint,
    free_port,
    output_of,
    payload,
    put_eventually,
    read,
    wait_until,
)

SHARDS = 48


def free_address():
    return f"127.0.0.1:{free_port()}"


def add_master(cluster, name):
    address, http = free_address(), free_address()
    entry = {"name": name, "pid": 0, "address": address, "http": http}
    node = Node(entry | {"argv": cluster.masters[0].argv}, cluster.dir)
    own = {"--name": name, "--listen": address, "--http": http, "--data-dir": cluster.dir / name}
    for flag, value in own.items():
        node.argv = node.argv_with(flag, value)
    node.restart()
    cluster.masters.append(node)
    output_of("poolkv", "add-master", name, address, "--dir", cluster.dir)


def remove_master(cluster, node):
    output_of("poolkv", "remove-master", node.name, "--dir", cluster.dir)
    node.kill()


def await_balance(cluster, names):
    def is_even():
        masters = {m["name"]: (m["state"], m["leads"]) for m in cluster.status()["masters"]}
        return masters == dict.fromkeys(names, ("live", SHARDS // len(names)))

    wait_until(is_even, f"{names} share the shards evenly")


@contextmanager
def traffic(cluster):
    """Overwrites through one owner, and reads each acknowledged value back through another."""
    writer, reader = cluster.connect(0), cluster.connect(1)
    saved, stale, stop = {}, [], threading.Event()

    def run():
        for count in itertools.takewhile(lambda _: not stop.wait(0.002), itertools.count()):
            key, value = f"key/{count % 200}", payload(count, 4 * KIB)
            saved.pop(key, None)
            with suppress(poolkv.Refused):
                writer.put(key, value, pin=True, timeout=PATIENCE)
                saved[key] = value
                if read(reader, key) != value:
                    stale.append(key)

    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(run)
        try:
            wait_until(lambda: len(saved) >= 100 or running.done(), "values are saved")
            yield
        finally:
            stop.set()
        running.result()
    assert stale == []
    auditor = cluster.connect(2)
    assert [key for key, value in saved.items() if read(auditor, key) != value] == []


def test_masters_are_added_replaced_and_removed(start_cluster):
    cluster = start_cluster()
    m0, m1, _ = cluster.masters
    with traffic(cluster):
        for name in ("m3", "m4", "m5"):
            add_master(cluster, name)
        await_balance(cluster, ["m0", "m1", "m2", "m3", "m4", "m5"])

        m0.kill()
        add_master(cluster, "m6")
        remove_master(cluster, m0)
        await_balance(cluster, ["m1", "m2", "m3", "m4", "m5", "m6"])

        for node in (m1, cluster.masters[3], cluster.masters[4]):
            remove_master(cluster, node)
        await_balance(cluster, ["m2", "m5", "m6"])


def test_a_dead_master_is_not_forgotten_before_its_successor_can_vote(start_cluster):
    cluster = start_cluster()
    add_master(cluster, "m3")
    await_balance(cluster, ["m0", "m1", "m2", "m3"])
    cluster.masters[0].kill()
    cluster.tool("add-master", "absent", free_address())

    message = complaint("poolkv", "remove-master", "m0", "--timeout", 3, "--dir", cluster.dir)

    assert "has a vote" in message


def format_anew(node):
    node.kill()
    shutil.rmtree(node.data_dir)
    subprocess.run([*node.argv, "--format"], check=True)


def test_a_master_of_the_last_founding_is_kept_out_of_the_next(start_cluster):
    cluster = start_cluster()
    cluster.connect(0).put("old", b"value", timeout=PATIENCE)
    m0, m1, survivor = cluster.masters
    for node in cluster.owners:
        node.kill()
    for node in (m0, m1):
        format_anew(node)
    for node in (m0, m1):
        node.restart()

    log = cluster.dir / "m0.restarted.log"
    wait_until(lambda: "m2 is of another fleet" in log.read_text(), "the survivor is refused")
    format_anew(survivor)
    survivor.restart()

    wait_until(m0.is_ready, "the new fleet is founded")
    await_balance(cluster, ["m0", "m1", "m2"])
    assert (cluster.status()["values"], cluster.status()["owners"]) == (0, [])


def test_owners_and_their_workers_go_over_to_a_fleet_that_is_founded_anew(start_cluster):
    cluster = start_cluster()
    writer, reader = cluster.connect(0), cluster.connect(1)
    writer.put("key", b"old", timeout=PATIENCE)
    assert read(reader, "key") == b"old"
    for node in cluster.masters:
        format_anew(node)
    for node in cluster.masters:
        node.restart()

    wait_until(lambda: len(cluster.status()["owners"]) == 4, "the owners have joined the new fleet")
    cluster.tool("wait")
    assert read(reader, "key") is None
    put_eventually(writer, "key", b"new")
    assert read(reader, "key") == read(cluster.connect(2), "key") == b"new"
    assert (cluster.dir / "o0.log").read_text().count("starting afresh") == 1


@pytest.mark.parametrize(
    ("place", "why"),
    [(0, "is of another fleet, and is ignored"), (2, "our master of that name is at")],
    ids=["under the same name", "under another's name"],
)
def test_owners_take_nothing_from_the_leaders_of_another_fleet(start_cluster, place, why):
    ours = start_cluster(masters=3, owners=2, flags=("--no-tls",))
    theirs = start_cluster(masters=1, owners=2, flags=("--no-tls",))
    stranger = theirs.masters[0]
    for _ in range(3):  # Each start raises its terms.
        stranger.restart()
        wait_until(stranger.is_ready, "it leads again")
    for node in theirs.owners:
        node.kill()
    replaced = ours.masters[place]
    replaced.kill()
    stranger.restart(stranger.argv_with("--listen", replaced.address))
    excuse([stranger], "--without-owners", "o0,o1")
    wait_until(stranger.is_ready, "it leads at the address of one of our masters")

    for node in ours.owners:
        node.restart()
    for node in ours.owners:
        wait_until(node.is_ready, f"{node.name} has its leases")
    store = ours.connect(0)
    for index in range(100):
        put_eventually(store, f"key/{index}", b"value")

    assert "poolkv_master_values 0\n" in stranger.fetch("/metrics")
    log = ours.dir / "o0.restarted.log"
    wait_until(lambda: why in log.read_text(), "the owner says so")
    status = ours.status()
    assert status["values"] == 100
    assert "masters of another fleet: m0" in status["problems"]
