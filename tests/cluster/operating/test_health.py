"""Faults that no process dies of. The fleet works around them, or `poolkv status` names them."""

import socket
import socketserver
import threading
from contextlib import contextmanager, suppress
from select import select

from harness import MIB, PATIENCE, complaint, free_port, put_eventually, read, wait_until


def endpoint(address):
    host, port = address.split(":")
    return host, int(port)


@contextmanager
def forwarding(address, target):
    """Carries connections, and ends them all when it stops."""
    stopped = threading.Event()

    class Forwarder(socketserver.BaseRequestHandler):
        def handle(self):
            with suppress(OSError), socket.create_connection(endpoint(target)) as onward:
                other = {self.request: onward, onward: self.request}
                while not stopped.is_set():
                    for side in select(list(other), [], [], 0.05)[0]:
                        if not (data := side.recv(65536)):
                            return
                        other[side].sendall(data)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = True

    with Server(endpoint(address), Forwarder) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            stopped.set()
            server.shutdown()


def gauge(node, name):
    lines = node.fetch("/metrics").splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"poolkv_{name} "))


def test_a_leader_that_owners_cannot_reach_gives_way_until_they_can(start_cluster):
    cluster = start_cluster(owners=2)
    master, hidden = cluster.masters[0], f"127.0.0.1:{free_port()}"
    master.restart(master.argv_with("--listen", hidden))
    wait_until(master.is_ready, "it has caught up, over the links that it dials itself")

    def leads(groups):
        return lambda: gauge(master, "master_groups_led") == groups

    with forwarding(master.address, hidden):
        wait_until(leads(17), "it leads the root and its share of the shards")

    wait_until(leads(0), "it has handed them over")
    writer, reader = cluster.connect_to_all()
    for index in range(200):
        put_eventually(writer, f"key/{index}", b"value")
        assert read(reader, f"key/{index}") == b"value"
    assert gauge(master, "master_owners_reached") == gauge(master, "master_groups_led") == 0

    with forwarding(master.address, hidden):
        wait_until(leads(17), "it has them back")


def await_problem(cluster, words):
    wait_until(lambda: words in str(cluster.status()["problems"]), f"status says '{words}'")


def test_status_says_how_many_more_masters_may_fail(start_cluster):
    cluster = start_cluster(masters=5, owners=2)
    wait_until(lambda: "any 2 more may fail" in cluster.tool("status"), "two can be spared")
    cluster.masters[4].kill()
    wait_until(lambda: cluster.status()["spare_masters"] == 1, "one can be spared")
    cluster.masters[3].kill()
    await_problem(cluster, "no master to spare")
    wait_until(lambda: gauge(cluster.masters[0], "master_spare_masters") == 0, "metrics agree")
    for node in cluster.masters[3:]:
        node.restart()
    cluster.tool("wait")


def test_a_fleet_of_one_master_is_healthy_and_says_that_it_has_none_to_spare(start_cluster):
    cluster = start_cluster(masters=1, owners=2)
    cluster.tool("wait")
    assert "none to spare" in cluster.tool("status")


def test_status_names_owners_that_cannot_exchange_values(start_cluster):
    cluster = start_cluster(owners=3)
    owner = cluster.owners[2]
    owner.restart([*owner.argv, "--advertise", "127.0.0.1:1"])
    wait_until(owner.is_ready, "it has its leases")

    await_problem(cluster, "o0 with o2, o1 with o2")
    assert "cannot exchange" in complaint("poolkv", "wait", "--timeout", 2, "--dir", cluster.dir)

    owner.restart()
    cluster.tool("wait", owner.name)


def test_status_names_owners_that_lack_leases(start_cluster):
    # Too few voters to hand a shard to, and a root that outlives any one master.
    cluster = start_cluster(owners=2, flags=("--shard-replicas", 1, "--accept-loss-by-a-minority"))
    cluster.masters[2].kill()
    await_problem(cluster, "lack serving leases: o0 (16 shards), o1 (16 shards)")
    assert gauge(cluster.owners[0], "owner_unleased_shards") == 16


def test_status_names_pools_that_are_full_of_pins(start_cluster):
    cluster = start_cluster(owners=2, pool_mib=32)
    store = cluster.connect(0)
    for number in range(32):
        store.put(f"{number}", bytes(MIB), pin=True, timeout=PATIENCE)
    await_problem(cluster, "full of pinned values: o0, o1")
