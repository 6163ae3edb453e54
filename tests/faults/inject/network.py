"""A network namespace for each node, all routed through the sandbox's own, where nftables rules.

The operator's tool runs in the middle, so no partition cuts it off.
"""

import contextlib
import itertools
import json
import socket
import subprocess
import sys
from pathlib import Path

from faults.inject import relay, sandbox
from faults.inject.sandbox import Unsupported, shell


class Network:
    def __init__(self, nodes: list[str]):
        self._hosts: dict[str, str] = {}
        self._cards: dict[str, list[str]] = {}  # Their addresses, beside a host's own.
        self._numbers = itertools.count(7000)
        self._relay: subprocess.Popen | None = None
        sandbox.require()
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        shell("ip", "link", "set", "lo", "up")
        for node in nodes:
            self.add_host(node)

    def add_host(self, node: str):
        host = self._hosts[node] = f"10.213.{len(self._hosts)}.2"
        router = host[:-1] + "1"
        outside = f"""netns add {node}
            link add {node} type veth peer name eth0 netns {node}
            address add {router}/24 dev {node}
            link set {node} up"""
        inside = f"""address add {host}/24 dev eth0
            link set eth0 up
            link set lo up
            route add default via {router}"""
        shell("ip", "-batch", "-", stdin=outside)
        shell("ip", "-netns", node, "-batch", "-", stdin=inside)

    def add_cards(self, node: str, count: int) -> list[str]:
        """For values alone. Each has a subnet of its own, and a route of last resort."""
        subnet = self._hosts[node].split(".")[2]
        self._cards[node] = [f"10.{214 + card}.{subnet}.2" for card in range(count)]
        for card, host in enumerate(self._cards[node]):
            router = host[:-1] + "1"
            outside = f"""link add {node}c{card} type veth peer name card{card} netns {node}
                address add {router}/24 dev {node}c{card}
                link set {node}c{card} up"""
            inside = f"""address add {host}/24 dev card{card}
                link set card{card} up
                route add default via {router} metric {card + 1}"""
            shell("ip", "-batch", "-", stdin=outside)
            shell("ip", "-netns", node, "-batch", "-", stdin=inside)
        return self._cards[node]

    def cards_of(self, node: str) -> list[str]:
        return self._cards.get(node, [])

    def require_faults(self):
        """For a fault that cannot be given up halfway."""
        shell("nft", "list", "tables")

    def new_address(self, node: str) -> str:
        return f"{self._hosts[node]}:{next(self._numbers)}"

    def launcher(self, node: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{node}"]

    def treat(self, paths: list[tuple[str, str]], *actions: str):
        """Applies nftables statements to what is sent along each (from, to)."""
        pairs = ", ".join(
            f"{source} . {destination}"
            for a, b in paths
            for source in (self._hosts[a], *self.cards_of(a))
            for destination in (self._hosts[b], *self.cards_of(b))
        )
        return self.apply(*(f"ip saddr . ip daddr {{ {pairs} }} {action}" for action in actions))

    @contextlib.contextmanager
    def unplug(self, node: str, card: int):
        shell("ip", "link", "set", f"{node}c{card}", "down")
        try:
            yield
        finally:
            shell("ip", "link", "set", f"{node}c{card}", "up")

    @contextlib.contextmanager
    def apply(self, *statements: str):
        """To all that goes from one node to another."""
        table = f"ip fault{next(self._numbers)}"
        rules = "".join(f"{statement}\n" for statement in statements)
        chain = f"chain forward {{ type filter hook forward priority 0;\n{rules}}}"
        shell("nft", "-f", "-", stdin=f"table {table} {{\n{chain}\n}}")
        try:
            yield
        finally:
            shell("nft", f"delete table {table}")

    @contextlib.contextmanager
    def throttle(self, node: str):
        """Slows what the node receives."""
        shell(*f"tc qdisc add dev {node} root tbf rate 20mbit burst 128k latency 50ms".split())
        try:
            yield
        finally:
            shell(*f"tc qdisc del dev {node} root".split())

    def divert(self, address: str, to: str) -> bool:
        """New connections to that address go elsewhere, from now on."""
        host, port = address.split(":")
        rule = f"ip daddr {host} tcp dport {port} dnat to {to}"
        for hook in ("prerouting", "output"):
            chain = f"chain {hook} {{ type nat hook {hook} priority -100; }}"
            commands = f"table ip moves {{\n{chain}\n}}\ninsert rule ip moves {hook} {rule}"
            shell("nft", "-f", "-", stdin=commands)
        return True

    def relay(self, addresses: list[str]):
        """From now on, nodes reach those addresses through the relay, and past `treat`'s rules."""
        ports = ", ".join(address.split(":")[1] for address in addresses)
        rule = f"tcp dport {{ {ports} }} redirect"
        chain = f"chain divert {{ type nat hook prerouting priority -100;\n{rule}\n}}"
        shell("nft", "-f", "-", stdin=f"table ip relay {{\n{chain}\n}}")
        command = [sys.executable, "-I", relay.__file__, *addresses]
        self._relay = subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0)

    @contextlib.contextmanager
    def delay(self, paths: list[tuple[str, str]], seconds: float):
        """What the relay carries along each (from, to) comes late. At the end, it comes at once."""
        self._order("delay", paths, seconds)
        try:
            yield
        finally:
            self._order("delay", paths, 0)

    def release(self, paths: list[tuple[str, str]], share: float):
        self._order("release", paths, share)

    def _order(self, order: str, paths: list[tuple[str, str]], amount: float):
        if self._relay is None:
            raise Unsupported("there is no relay")
        for a, b in paths:
            line = json.dumps([order, self._hosts[a], self._hosts[b], amount])
            self._relay.stdin.write(line.encode() + b"\n")


class Loopback:
    """Stands in where there can be no namespaces. It has no faults."""

    def __init__(self, why: Unsupported):
        self._why = why

    def add_host(self, node: str):
        pass

    def new_address(self, node: str) -> str:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            return f"127.0.0.1:{probe.getsockname()[1]}"

    def launcher(self, node: str) -> list[str]:
        return []

    def divert(self, address: str, to: str) -> bool:
        return False

    def treat(self, *_):
        raise self._why

    require_faults = throttle = relay = delay = add_cards = treat


def make_network(nodes: list[str]) -> Network | Loopback:
    try:
        return Network(nodes)
    except Unsupported as why:
        return Loopback(why)
