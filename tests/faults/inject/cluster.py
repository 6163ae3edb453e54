"""Masters, owners and workers as real processes, started as an operator would start them."""

import contextlib
import itertools
import mmap
import os
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from faults.inject.disk import Disk
from faults.inject.network import make_network
from faults.inject.owner_disk import OwnerDisk
from faults.inject.process import Daemon, Process, with_flag
from faults.inject.sandbox import Unsupported
from faults.record.tool import PATIENCE, Stuck, Tool, wait_for
from harness import LINK_FLAGS
from released import RELEASED_BIN, package_of

ROLES = ("master", "owner", "operator")


@dataclass(frozen=True)
class Shape:
    masters: int = 3
    owners: int = 5  # The first two share a machine, and so must never count as two copies.
    replicas: int = 2
    zones: int = 0  # The machines take them in turn.
    shard_replicas: int = 5
    pool: str = "64MiB"
    relayed: bool = False  # Links to the masters go through a relay, which can delay them.
    spin: str = "0"
    links: str = "sealed"  # Between owners: one of LINK_FLAGS.
    spread_from: int = 0  # With fewer owners, one master leads all shards.
    released: bool = False  # The daemons begin as those of the last release.
    keepers: bool = False  # Without them, each end of an owner is that of its pool.
    disk: str = ""  # The size of each owner's, if they have any.
    drives: int = 1  # Of that size, in each disk.
    cards: int = 0  # For values, on each owner's host.


class Master(Daemon):
    disk: Disk

    def recovery(self, *flags: str) -> list[str]:
        """The words of a `poolkv recover` on this master's host."""
        return ["recover", "--data-dir", str(self.disk.data), *flags]


class Owner(Daemon):
    machine: str
    zone: str = ""
    socket: str
    keeper: Process  # Started only if the shape has keepers.
    disk: OwnerDisk  # Only if the shape has disks.
    out_of_service = False  # The operator has taken it out, so the status need not miss it.

    def start(self):
        super().start()
        self.out_of_service = False

    def files_named(self, name: str) -> Iterator[Path]:
        for path in Path(f"/proc/{self._child.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if name in str(path.readlink()):
                    yield path

    def spoil(self, value: bytes):
        """Flips a bit in this value's bytes, as bad memory or a stray write would."""
        for path in self.files_named("poolkv-pool"):
            with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as pool:
                if (start := pool.find(value)) >= 0:
                    pool[start + len(value) // 2] ^= 1
                    return
        raise Stuck(f"the pool of {self.name} lacks a value that it is said to hold")


class Cluster:
    def __init__(self, shape: Shape, programs: Path, record: Path, scratch: Path):
        self.shape = shape
        os.environ["POOLKV_SPREAD_FROM"] = str(shape.spread_from)
        self.workers: list[Process] = []
        self.programs, self._record, self._scratch = programs, record, scratch
        self._spares: list[Daemon] = []  # They are not kept running, nor struck at random.
        self._numbers = itertools.count(100)
        master_names = [f"m{index}" for index in range(shape.masters)]
        owner_names = [f"o{index}" for index in range(shape.owners)]
        self.network = make_network(master_names + owner_names)

        self._addresses = {name: self.network.new_address(name) for name in master_names}
        self.credentials = scratch / "credentials"
        self.masters = [self._master(name, self._addresses[name]) for name in master_names]
        self.owners = [
            self._owner(name, f"machine{max(1, index)}") for index, name in enumerate(owner_names)
        ]
        for index, owner in enumerate(self.owners if shape.zones else []):
            owner.zone = f"zone{max(1, index) % shape.zones}"
            owner.argv += ["--zone", owner.zone]
        self.tool = Tool(str(programs / "poolkv"), self._common_flags("operator"))

    @property
    def daemons(self) -> list[Daemon]:
        return self.masters + self.owners

    @property
    def keepers(self) -> list[Process]:
        return [owner.keeper for owner in self.owners if self.shape.keepers]

    def start(self):
        self.make_credentials(self.credentials.name)
        if self.shape.relayed:
            with contextlib.suppress(Unsupported):  # The faults that need it say so.
                self.network.relay([*self._addresses.values()])
        for master in self.masters:
            self.format(master)
        for process in self.keepers + self.daemons:
            process.start()
        self.await_health()

    def make_credentials(self, name: str) -> Path:
        command = [self.programs / "poolkv", "credentials", self._scratch / name]
        subprocess.run(command, check=True, capture_output=True)
        return self._scratch / name

    def try_format(self, master: Master) -> bool:
        settings = ["--replicas", str(self.shape.replicas), "--max-value", "8MiB"]
        settings += ["--shard-replicas", str(self.shape.shard_replicas)]
        # Some shapes have shards that only part of the fleet keeps.
        settings += ["--accept-loss-by-a-minority"]
        command = [*master.argv, "--format", *settings]
        return subprocess.run(command, capture_output=True, timeout=PATIENCE).returncode == 0

    def format(self, master: Master):
        if not self.try_format(master):
            raise Stuck(f"the empty disk of {master.name} could not be formatted")

    def new_name(self, prefix: str) -> str:
        return f"{prefix}{next(self._numbers)}"

    def new_host(self, prefix: str) -> str:
        self.network.add_host(host := self.new_name(prefix))
        return host

    def spare_master(self, name: str) -> Master:
        """On a new host with an empty disk, and not yet started."""
        host = self.new_host(f"{name}-")
        master = self._master(host, self.network.new_address(host))
        master.rename(name)
        addresses = listing({**self._addresses, name: master.address})
        master.argv = with_flag(master.argv, "--masters", addresses)
        self._spares.append(master)
        return master

    def spare_owner(self, like: Owner | None = None) -> Owner:
        host = self.new_host("o")
        owner = self._owner(host, like.machine if like else host)
        owner.rename(like.name if like else host)
        self._spares.append(owner)
        return owner

    def address_of(self, master: Master) -> str:
        """As the fleet knows it."""
        return self._addresses[master.name]

    def replace(self, old: Master, keeps_address: bool) -> Master:
        """Either the address is led to the new host, as when a name in the DNS is moved, or the
        new host has another. The other masters' configurations stay as they are."""
        new = self.spare_master(old.name)
        if not (keeps_address and self.network.divert(self.address_of(old), new.address)):
            self._addresses[new.name] = new.address
        self.masters[self.masters.index(old)] = new
        self._spares.append(old)
        for owner in self.owners:
            self._correct_if_outdated(owner)
        self.tool.arguments = self._common_flags("operator")
        return new

    def _correct_if_outdated(self, owner: Owner):
        """As late as the guide allows: once most of its addresses are no longer right."""
        configured = owner.argv[owner.argv.index("--masters") + 1].split(",")
        right = set(configured) & set(listing(self._addresses).split(","))
        if 2 * len(right) <= len(configured):
            owner.argv = with_flag(owner.argv, "--masters", listing(self._addresses))

    def add_worker(self, owner: Owner, *flags, released: bool = False) -> Process:
        argv = ["env", f"PYTHONPATH={package_of('0.4')}"] if released else []
        argv += [sys.executable, "-m", "faults", "work", self._record, "--socket", owner.socket]
        argv += ["--build", self.programs.parent]
        name = f"{owner.name}w{len(self.workers)}"
        self.workers.append(Process(name, [*argv, "--name", name, *flags], self._record))
        self.workers[-1].start()
        return self.workers[-1]

    def await_health(self, reclaims_disks: bool = False) -> None:
        """It gives no other order, whatever the status advises. The need of one fails the run."""

        def complaint():
            for process in self.daemons + self.workers + self.keepers:
                process.check_alive()
            restarted = sum(master.starts > 1 for master in self.masters)
            has_cause = reclaims_disks and 2 * restarted >= len(self.masters)
            status = self.tool.status() if has_cause else None
            if status and any(owner["awaits_order"] for owner in status["owners"]):
                self.tool.order("reclaim-disks")
            unready = [daemon.name for daemon in self.daemons if daemon.page("/readyz") is None]
            return f"{unready} not ready" if unready else self.tool.ailment()

        wait_for("health", complaint)

    def await_leaders(self):
        def complaint():
            status = self.tool.status()
            if not status or status["leaderless_shards"]:
                return "some shard has none"
            return not any(each["leads_root"] for each in status["masters"]) and "the root has none"

        wait_for("every group to have a leader", complaint)

    def leaders(self) -> list[Master]:
        """The masters, from the one that leads most."""
        status = self.tool.status() or {"masters": []}
        leads = {master["name"]: master["leads"] for master in status["masters"]}
        return sorted(self.masters, key=lambda master: -leads.get(master.name, 0))

    def kill_workers(self):
        for worker in self.workers:
            worker.kill()

    def kill(self):
        for process in self.workers + self.daemons + self._spares + self.keepers:
            process.kill()

    def _common_flags(self, role: str) -> list[str]:
        credentials = str(self.credentials / role)
        return ["--masters", listing(self._addresses), "--credentials", credentials]

    def _argv(self, role: str, host: str) -> list:
        programs = RELEASED_BIN if self.shape.released else self.programs
        launch = [*self.network.launcher(host), programs / f"poolkv-{role}"]
        return [*launch, "--plain-http", "--spin", self.shape.spin, *self._common_flags(role)]

    def _master(self, host: str, address: str) -> Master:
        disk = Disk(self._scratch / host)
        argv = [*self._argv("master", host), "--data-dir", disk.data]
        argv += ["--log-size", "2MiB"]  # So that snapshots and compactions meet the faults.
        master = Master(host, argv, self._record, address, self.network.new_address(host))
        master.disk = disk
        return master

    def _owner(self, host: str, machine: str) -> Owner:
        socket = str(self._scratch / f"{host}.socket")
        argv = self._argv("owner", host)
        argv += ["--machine", machine, "--socket", socket, "--pool", self.shape.pool]
        argv += ["--drain-timeout", "5s", *LINK_FLAGS[self.shape.links].split()]
        if self.shape.cards:
            argv += ["--cards", ",".join(self.network.add_cards(host, self.shape.cards))]
        address, http = self.network.new_address(host), self.network.new_address(host)
        owner = Owner(host, argv, self._record, address, http)
        owner.machine, owner.socket = machine, socket
        if self.shape.disk:
            owner.disk = OwnerDisk(self._scratch / host, self.shape.drives)
            flags = [word for drive in owner.disk.drives for word in ("--disk", str(drive))]
            flags += ["--disk-size", self.shape.disk]
            owner.argv = owner.disk.shim.command([*owner.argv, *flags])
        keeping = [self.programs / "poolkv-keeper", "--socket", f"{socket}.keeper"]
        owner.keeper = Process(f"{host}-keeper", keeping, self._record)
        return owner


def listing(addresses: dict[str, str]) -> str:
    return ",".join(f"{name}={address}" for name, address in addresses.items())
