"""Hosts with several network cards. Each host is a network namespace, and each card a veth.

The private network that the caller is in holds the switches, the masters and the tool. It reaches
the hosts by a further card of theirs, which is not for values.
"""

from __future__ import annotations

import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Literal

from harness import BIN, Node, output_of, running, wait_until
from hosts import Hosts, Masters
from network import require_private_network

# Rails: a subnet for each card, and no way between them. Flat: one subnet for all. Routed: a subnet
# for each card of each host, and a router.
Layout = Literal["rails", "flat", "routed"]
Death = Literal["silent", "unplugged", "switched off", "resetting", "losing large packets"]

MASTERS = {"m0": "10.9.0.254:7100"}
SOUND_ARP = ("net.ipv4.conf.all.arp_ignore=1", "net.ipv4.conf.all.arp_announce=2")
_VERDICTS = {
    "silent": "drop",
    "resetting": "meta l4proto tcp reject with tcp reset",
    "losing large packets": "meta length > 1400 drop",
}


def _run(*command: object, script: str | None = None) -> str:
    path = {"PATH": f"{os.environ['PATH']}:/usr/sbin"}
    words = list(map(str, command))
    return subprocess.check_output(words, input=script, text=True, env=path)


def _filter(card: str, verdict: str) -> str:
    """At the card itself, so that its host's TCP learns nothing of it."""
    ways = ("ingress",) if "reject" in verdict else ("ingress", "egress")
    chains = (
        f"chain {way}_ {{ type filter hook {way} device {card} priority 0; {verdict}; }}"
        for way in ways
    )
    return "\n".join([f"table netdev {card} {{", *chains, "}"])


def _switch(name: str) -> None:
    if name not in _run("ip", "-brief", "link").split():
        _run("ip", "-batch", "-", script=f"link add {name} type bridge\nlink set {name} up")


class CardHost:
    def __init__(self, number: int, pid: int, layout: Layout) -> None:
        self.number, self._pid, self._layout = number, pid, layout
        self.enter = ["nsenter", f"--net=/proc/{pid}/ns/net"]
        self.address = f"10.9.0.{number + 1}"
        self.cards: list[str] = []
        self.run("ip", "link", "set", "lo", "up")
        self._plug("admin", f"h{number}admin", self.address, "admins")

    def run(self, *command: object, script: str | None = None) -> str:
        return _run(*self.enter, *command, script=script)

    def address_of(self, card: int) -> str:
        return {
            "rails": f"10.{10 + card}.0.{self.number + 1}",
            "flat": f"10.10.0.{16 * self.number + card + 1}",
            "routed": f"10.{10 + card}.{self.number}.1",
        }[self._layout]

    def add_card(self, rate: str = "") -> None:
        """`rate` is as tc writes it, and holds in each direction."""
        card = len(self.cards)
        name, port = f"card{card}", self._port(card)
        switch = {"rails": f"rail{card}", "flat": "flat", "routed": ""}[self._layout]
        self._plug(name, port, self.address_of(card), switch)
        self.cards.append(name)
        if self._layout == "routed":
            _run("ip", "address", "add", f"{self._router(card)}/24", "dev", port)
            self._route(card)
        if rate:
            shaping = f"root tbf rate {rate} burst 512k latency 10ms".split()
            self.run("tc", "qdisc", "add", "dev", name, *shaping)
            _run("tc", "qdisc", "add", "dev", port, *shaping)

    def traffic(self) -> list[tuple[int, int]]:
        """The bytes that each card has received and sent, as the kernel counts them."""
        links = json.loads(self.run("ip", "-json", "-stats", "link"))
        stats = {link["ifname"]: link["stats64"] for link in links}
        return [(stats[name]["rx"]["bytes"], stats[name]["tx"]["bytes"]) for name in self.cards]

    @contextmanager
    def dead(self, card: int, how: Death) -> Iterator[None]:
        name = self.cards[card]
        with ExitStack() as undo:
            if how == "unplugged":
                _run("ip", "link", "set", self._port(card), "down")
                undo.callback(_run, "ip", "link", "set", self._port(card), "up")
            elif how == "switched off":
                self.run("ip", "link", "set", name, "down")
                if self._layout == "routed":
                    undo.callback(self._route, card)
                undo.callback(self.run, "ip", "link", "set", name, "up")
            else:
                self.run("nft", "-f", "-", script=_filter(name, _VERDICTS[how]))
                undo.callback(self.run, "nft", f"delete table netdev {name}")
            yield

    def _port(self, card: int) -> str:
        return f"h{self.number}card{card}"

    def _router(self, card: int) -> str:
        return f"10.{10 + card}.{self.number}.254"

    def _route(self, card: int) -> None:
        self.run("ip", "route", "add", "default", "via", self._router(card), "metric", card)

    def _plug(self, name: str, port: str, address: str, switch: str) -> None:
        _run("ip", "link", "add", port, "type", "veth", "peer", "name", name, "netns", self._pid)
        if switch:
            _switch(switch)
        _run("ip", "link", "set", port, "up", *(["master", switch] if switch else []))
        script = f"address add {address}/24 dev {name}\nlink set {name} up"
        self.run("ip", "-batch", "-", script=script)


class CardFleet(Hosts):
    """One master, with credentials, so that values are sealed."""

    def __init__(self, layout: Layout, formatter: Path = BIN / "poolkv-master") -> None:
        require_private_network()
        super().__init__()
        self.formatter = formatter
        self._layout = layout
        self._namespaces = ExitStack()
        self.hosts: list[CardHost] = []
        _run("sysctl", "net.ipv4.ip_forward=1", "net.ipv4.conf.all.rp_filter=0")
        _switch("admins")
        _run("ip", "address", "add", "10.9.0.254/24", "dev", "admins")
        output_of("poolkv", "credentials", self.dir / "keys")
        self.format("m0", MASTERS, "--shards", 2)
        self.start_master("m0", MASTERS, "--credentials", self.dir / "keys/master")

    def add_host(self, cards: int, rate: str = "") -> CardHost:
        holder = self._namespaces.enter_context(running("unshare", "--net", "sleep", "infinity"))
        ours = os.readlink("/proc/thread-self/ns/net")
        wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != ours, "it has a network")
        host = CardHost(len(self.hosts), holder.pid, self._layout)
        host.run("sysctl", "net.ipv4.conf.all.rp_filter=0", "net.ipv4.conf.default.rp_filter=0")
        if self._layout == "flat":
            host.run("sysctl", *SOUND_ARP)
        for _ in range(cards):
            host.add_card(rate)
        self.hosts.append(host)
        return host

    def owner_on(self, host: CardHost, *flags: object, programs: Path = BIN) -> Node:
        """Not yet started. It is told of its host's cards only by `flags`."""
        name = f"o{host.number}"
        entry = {"name": name, "pid": 0, "socket": str(self.dir / f"{name}.sock")}
        entry |= {"address": f"{host.address}:7200", "http": f"{host.address}:9200"}
        argv = [*host.enter, programs / "poolkv-owner", "--name", name, "--machine", name]
        argv += ["--listen", entry["address"], "--http", entry["http"], "--plain-http"]
        argv += ["--masters", MASTERS["m0"], "--credentials", self.dir / "keys/owner"]
        argv += ["--socket", entry["socket"], *flags]
        self._nodes.append(Node({**entry, "argv": list(map(str, argv))}, self.dir))
        return self._nodes[-1]

    def start_owners(self, owners: list[Node]) -> None:
        for owner in owners:
            owner.restart()
        for owner in owners:
            self.await_health(MASTERS, owner.name)

    def tool(self, masters: Masters, *arguments: object) -> subprocess.CompletedProcess[str]:
        return super().tool(masters, *arguments, "--credentials", self.dir / "keys/operator")

    def close(self) -> None:
        with self._namespaces:
            super().close()
