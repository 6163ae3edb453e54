"""Masters come and go while the cluster serves."""

import itertools
import shutil
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import poolkv
from harness import KIB, PATIENCE, Node, complaint, output_of, payload, read, wait_until

SHARDS = 48


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return f"127.0.0.1:{probe.getsockname()[1]}"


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


def test_an_operator_recovers_without_a_master_that_is_gone(start_cluster):
    cluster = start_cluster()
    store = cluster.connect(0)
    store.put("key", b"value", pin=True, timeout=PATIENCE)
    for node in cluster.masters:
        node.kill()
    m0, m1, m2 = cluster.masters

    for node in (m0, m1):
        node.restart([*node.argv, "--recover-without", m2.name])

    assert read(cluster.connect(1), "key") == b"value"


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
    shutil.rmtree(node.argv[node.argv.index("--data-dir") + 1])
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
