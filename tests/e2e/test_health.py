"""Faults that no process dies of. The fleet works around them, or `poolkv status` names them."""

import socket
import socketserver
import threading
from contextlib import contextmanager, suppress
from select import select

from harness import free_port, put_eventually, read, wait_until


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
