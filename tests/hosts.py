"""Daemons that a test formats and starts by hand, for what `poolkv up` cannot arrange."""

from __future__ import annotations

import itertools
import json
import logging
import shutil
import subprocess
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

import poolkv
from harness import BIN, PATIENCE, Node, output_of, run

Masters = Mapping[str, str]  # Addresses, by name.
SPARE_HOST = 99


def master_address(host: int) -> str:
    return f"127.0.1.{host + 1}:7100"


def masters_at(*names: str) -> dict[str, str]:
    return {name: master_address(host) for host, name in enumerate(names)}


def _listed(masters: Masters) -> str:
    return ",".join(f"{name}={address}" for name, address in masters.items())


class Hosts:
    """Each daemon has a loopback address of its own. The ports are fixed, so it needs a private
    network. A master's `disk` names its folder and its log, and is its name unless that is given.
    """

    def __init__(self) -> None:
        self.dir = Path(tempfile.mkdtemp(prefix="poolkv-"))
        self.formatter = BIN / "poolkv-master"  # Its release decides the fleet's format.
        self._nodes: list[Node] = []
        self._clients: list[poolkv.Client] = []
        self._http_ports = itertools.count(9000)

    def format(self, name: str, masters: Masters, *flags: object, disk: str = "") -> None:
        own = ["--name", name, "--data-dir", self.dir / (disk or name)]
        output_of(str(self.formatter), "--format", *own, "--masters", _listed(masters), *flags)

    def start_master(
        self, name: str, masters: Masters, *flags: object, disk: str = "", at: str = ""
    ) -> Node:
        disk = disk or name
        own = ["--name", name, "--data-dir", self.dir / disk, *flags]
        return self._start("poolkv-master", disk, at or masters[name], masters, own)

    def found(self, masters: Masters, *format_flags: object) -> list[Node]:
        for name in masters:
            self.format(name, masters, *format_flags)
        return [self.start_master(name, masters) for name in masters]

    def start_owner(self, host: int, masters: Masters, *flags: object, pool_mib: int = 64) -> Node:
        name, socket = f"o{host}", str(self.dir / f"o{host}.sock")
        own = ["--name", name, "--machine", name, "--socket", socket, "--pool", f"{pool_mib}MiB"]
        own += ["--no-huge-pages", "--transfer-threads", 1, *flags]
        return self._start("poolkv-owner", name, f"127.0.2.{host + 1}:7200", masters, own, socket)

    @contextmanager
    def spare_owner(self, masters: Masters, pool_mib: int = 64) -> Iterator[None]:
        """It is retired afterwards, which is the only way for pins to go beyond their limit."""
        spare = self.start_owner(SPARE_HOST, masters, pool_mib=pool_mib)
        self.await_health(masters, spare.name)
        yield
        drained = self.tool(masters, "drain", spare.name)
        assert drained.returncode == 0, drained.stderr
        spare.kill()
        removed = self.tool(masters, "remove", spare.name)
        assert removed.returncode == 0, removed.stderr
        self.await_health(masters)

    def _start(
        self, program: str, label: str, at: str, masters: Masters, flags: list, socket: str = ""
    ) -> Node:
        http = f"127.0.0.1:{next(self._http_ports)}"
        argv = [BIN / program, "--listen", at, "--http", http]
        argv += ["--masters", _listed(masters)] if masters else []
        entry = {"name": label, "address": at, "http": http, "socket": socket}
        node = Node({**entry, "pid": 0, "argv": list(map(str, argv + flags))}, self.dir)
        self._nodes.append(node)
        node.restart()
        return node

    def connect(self, owner: Node) -> poolkv.Client:
        self._clients.append(owner.connect())
        return self._clients[-1]

    def tool(self, masters: Masters, *arguments: object) -> subprocess.CompletedProcess[str]:
        return run("poolkv", *arguments, "--masters", ",".join(masters.values()), text=True)

    def status(self, masters: Masters) -> dict:
        """Empty if no master answers."""
        return json.loads(self.tool(masters, "status", "--json").stdout or "{}")

    def await_health(self, masters: Masters, *node: str) -> None:
        done = self.tool(masters, "wait", *node, "--timeout", f"{PATIENCE}s")
        assert done.returncode == 0, done.stderr

    def close(self) -> None:
        """Fails if a daemon crashed. One that a test expects to end has had its `exit_status`."""
        for client in self._clients:
            client.close()
        crashed = {node.name: node.exit_status() for node in self._nodes if node.died_by_itself()}
        for node in self._nodes:
            node.kill()
        for log in sorted(self.dir.glob("*.log")):
            logging.info("%s:\n%s", log.name, log.read_bytes()[-6000:].decode(errors="replace"))
        shutil.rmtree(self.dir)
        assert not crashed, f"crashed, with these statuses: {crashed}"
