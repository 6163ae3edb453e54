"""Masters, owners and workers as real processes, started as an operator would start them."""

import contextlib
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from faults.inject.disk import Disk
from faults.inject.network import make_network
from faults.inject.process import Daemon, Process
from faults.inject.sandbox import Unsupported
from faults.record.tool import Tool, wait_for


@dataclass(frozen=True)
class Shape:
    masters: int = 3
    owners: int = 5  # The first two share a machine, and so must never count as two copies.
    replicas: int = 2
    shard_replicas: int = 5
    pool: str = "64MiB"
    relayed: bool = False  # Links to the masters go through a relay, which can delay them.
    spin: str = "0"
    encrypt_data: bool = False


class Master(Daemon):
    disk: Disk
    address: str


class Owner(Daemon):
    machine: str
    socket: str


class Cluster:
    def __init__(self, shape: Shape, programs: Path, record: Path, scratch: Path):
        self.shape = shape
        self.workers: list[Process] = []
        self._programs, self._record, self._scratch = programs, record, scratch
        master_names = [f"m{index}" for index in range(shape.masters)]
        owner_names = [f"o{index}" for index in range(shape.owners)]
        self.network = make_network(master_names + owner_names)

        self._addresses = {name: self.network.new_address(name) for name in master_names}
        self._masters = ",".join(f"{name}={address}" for name, address in self._addresses.items())
        self._credentials = scratch / "credentials"
        self.masters = [self._master(name) for name in master_names]
        self.owners = [self._owner(name, max(1, index)) for index, name in enumerate(owner_names)]
        self.daemons = self.masters + self.owners
        self.tool = Tool(str(programs / "poolkv"), self._common_flags("operator"))

    def start(self):
        subprocess.run(
            [self._programs / "poolkv", "credentials", self._credentials],
            check=True,
            capture_output=True,
        )
        if self.shape.relayed:
            with contextlib.suppress(Unsupported):  # The faults that need it say so.
                self.network.relay([*self._addresses.values()])
        for master in self.masters:
            self.format(master)
        for daemon in self.daemons:
            daemon.start()
        self.await_health()

    def format(self, master: Master):
        settings = ["--replicas", str(self.shape.replicas), "--max-value", "8MiB"]
        settings += ["--shard-replicas", str(self.shape.shard_replicas)]
        subprocess.run([*master.argv, "--format", *settings], check=True, capture_output=True)

    def add_worker(self, owner: Owner, *flags) -> Process:
        argv = [sys.executable, "-m", "faults", "work", self._record, "--socket", owner.socket]
        name = f"{owner.name}w{len(self.workers)}"
        self.workers.append(Process(name, [*argv, "--name", name, *flags], self._record))
        self.workers[-1].start()
        return self.workers[-1]

    def await_health(self):
        def complaint():
            for process in self.daemons + self.workers:
                process.check_alive()
            unready = [daemon.name for daemon in self.daemons if daemon.page("/readyz") is None]
            return f"{unready} not ready" if unready else self.tool.ailment()

        wait_for("health", complaint)

    def leaders(self) -> list[Master]:
        """The masters, from the one that leads most."""
        status = self.tool.status() or {"masters": []}
        leads = {master["name"]: master["leads"] for master in status["masters"]}
        return sorted(self.masters, key=lambda master: -leads.get(master.name, 0))

    def kill(self):
        for process in self.workers + self.daemons:
            process.kill()

    def _common_flags(self, role: str) -> list[str]:
        return ["--masters", self._masters, "--credentials", str(self._credentials / role)]

    def _argv(self, role: str, name: str, listen: str) -> list:
        launch = [*self.network.launcher(name), self._programs / f"poolkv-{role}"]
        launch += ["--listen", listen, "--plain-http", "--spin", self.shape.spin]
        return [*launch, *self._common_flags(role)]

    def _master(self, name: str) -> Master:
        disk = Disk(self._scratch / name)
        argv = [*self._argv("master", name, self._addresses[name]), "--data-dir", disk.data]
        argv += ["--log-size", "2MiB"]  # So that snapshots and compactions meet the faults.
        master = Master(name, argv, self._record, self.network.new_address(name))
        master.disk, master.address = disk, self._addresses[name]
        return master

    def _owner(self, name: str, machine_number: int) -> Owner:
        machine, socket = f"machine{machine_number}", str(self._scratch / f"{name}.socket")
        argv = self._argv("owner", name, self.network.new_address(name))
        argv += ["--machine", machine, "--socket", socket, "--pool", self.shape.pool]
        argv += ["--drain-timeout", "5s"] + ["--encrypt-data"] * self.shape.encrypt_data
        owner = Owner(name, argv, self._record, self.network.new_address(name))
        owner.machine, owner.socket = machine, socket
        return owner
