"""A fleet whose masters a test replaces, backs up, wipes and starts again, each on its own host."""

from __future__ import annotations

import itertools
import shutil
import subprocess
import threading
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import contextmanager

from roll_calls import assert_none_elects

import poolkv
from harness import PATIENCE, Node, wait_until
from hosts import Hosts, master_address, masters_at

KEYS = [f"key/{number}" for number in range(96)]


class ChangingFleet:
    """A process is known by its disk's folder, whose name starts with its master's: one letter.
    `listed` is the operator's list of masters, which every later start and order is given.
    """

    def __init__(
        self,
        hosts: Hosts,
        names: str = "abc",
        shards: int = 8,
        *flags: object,
        listed: Mapping[str, str] | None = None,
    ) -> None:
        self.hosts = hosts
        self.listed = dict(listed or masters_at(*names))
        self._settings = ("--shards", shards, "--max-value", "1MiB", *flags)
        founders = hosts.found(self.listed, *self._settings)
        self.nodes: dict[str, Node] = dict(zip(names, founders, strict=True))
        self._new_hosts = itertools.count(10)
        self.owners = [hosts.start_owner(host, self.listed) for host in range(2)]
        for owner in self.owners:
            self.await_health(owner.name)
        self.writer, self.reader = map(hosts.connect, self.owners)

    def masters(self, *disks: str) -> list[Node]:
        return [self.nodes[disk] for disk in disks]

    def start(self, *disks: str, at: str = "", listed: Mapping[str, str] | None = None) -> None:
        for disk in disks:
            assert disk not in self.nodes or not self.nodes[disk].is_running()
            self.nodes[disk] = self.hosts.start_master(
                disk[0], listed or self.listed, disk=disk, at=at
            )

    def start_on_new_host(self, disk: str) -> None:
        self.listed[disk[0]] = master_address(next(self._new_hosts))
        self.start(disk)

    def kill(self, *disks: str) -> None:
        for disk in disks:
            self.nodes[disk].kill()

    def cut_power(self) -> None:
        self.kill(*self.nodes)

    def wipe(self, disk: str) -> None:
        self.kill(disk)
        shutil.rmtree(self.hosts.dir / disk)

    def back_up(self, disk: str) -> None:
        """As a snapshot of its volume would, at one instant."""
        with self.nodes[disk].paused():
            spares = shutil.ignore_patterns("spare-*")
            shutil.copytree(self.hosts.dir / disk, self.hosts.dir / f"{disk}-backup", ignore=spares)

    def restore(self, disk: str) -> None:
        self.wipe(disk)
        (self.hosts.dir / f"{disk}-backup").rename(self.hosts.dir / disk)

    def found_anew(self) -> None:
        """The steps of docs/operating/disasters.md, for the masters that are listed."""
        self.cut_power()
        for name in self.listed:
            self.wipe(name)
        founders = self.hosts.found(self.listed, *self._settings)
        self.nodes = dict(zip(self.listed, founders, strict=True))

    def tool(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return self.hosts.tool(self.listed, *arguments)

    def order(self, *arguments: object) -> None:
        done = self.tool(*arguments)
        assert done.returncode == 0, done.stderr

    def status(self) -> dict:
        return self.hosts.status(self.listed)

    def problems(self) -> str:
        return "\n".join(self.status().get("problems", []))

    def await_health(self, *node: str) -> None:
        self.hosts.await_health(self.listed, *node)

    def announce(self, name: str) -> None:
        """Again, if an election on a busy machine has swallowed the order."""
        order = ("add-master", name, self.listed[name])
        wait_until(lambda: self.tool(*order).returncode == 0, f"{name} is added")

    def await_replicas(self, disk: str) -> None:
        """Until a group has called for it, which is just before the votes begin to change."""
        folder = self.hosts.dir / disk
        wait_until(lambda: any(folder.glob("snapshot-*")), f"{disk} has a replica")

    def add(self, disk: str) -> None:
        """A new master, or a successor on a new host."""
        self.start_on_new_host(disk)
        self.announce(disk[0])
        wait_until(self.nodes[disk].is_ready, f"{disk} has caught up")

    def remove(self, name: str) -> None:
        self.order("remove-master", name, "--timeout", f"{PATIENCE}s")
        self.kill(name)
        del self.listed[name]

    def replace_host(self, name: str) -> None:
        """The successor's disk is the name and a 2."""
        self.add(f"{name}2")
        if self.nodes[name].died_by_itself() or self.nodes[name].is_running():
            assert self.nodes[name].exit_status() == 3

    def put(self, value: str) -> None:
        values = [value.encode()] * len(KEYS)
        wait_until(
            lambda: not any(self.writer.put_many(KEYS, values, pin=True, timeout=5)),
            f"every key is saved as {value}",
        )

    def put_through_every_owner(self, value: str) -> None:
        """So each of them is a witness of it."""
        for _ in self.owners:
            self.put(value)
            self.writer, self.reader = self.reader, self.writer

    def hand_over_to_later_owners(self, value: str) -> list[Node]:
        """Kills the first two. No backup knows the new ones, and only they see the value put."""
        for owner in self.owners:
            owner.kill()
        later = [self.hosts.start_owner(host, self.listed) for host in (2, 3)]
        wait_until(lambda: all("joined the fleet" in each.log() for each in later), "they join")
        wait_until(lambda: "silent owners: o0, o1" in self.problems(), "the others are missed")
        self.writer, self.reader = map(self.hosts.connect, later)
        self.put_through_every_owner(value)
        return later

    @contextmanager
    def saving(self, value: str) -> Iterator[None]:
        """Puts go on meanwhile, whatever comes of them."""
        is_over = threading.Event()

        def keep_saving() -> None:
            while not is_over.wait(0.07):
                self.writer.put_many(KEYS, [value.encode()] * len(KEYS), pin=True, timeout=1)

        saver = threading.Thread(target=keep_saving)
        saver.start()
        try:
            yield
        finally:
            is_over.set()
            saver.join()

    def gets(self, timeout: float = 2) -> Counter[str]:
        """How many keys give each value, "not-found" or "retry"."""
        tally: Counter[str] = Counter()
        for view in self.reader.get_many(KEYS, timeout=timeout):
            if view is None or isinstance(view, poolkv.Retry):
                tally["not-found" if view is None else "retry"] += 1
            else:
                with view:
                    tally[bytes(view).decode()] += 1
        return tally

    def assert_no_wrong_answer(self, saved: str) -> bool:
        """Says whether every key was answered."""
        tally = self.gets()
        assert set(tally) <= {saved, "retry"}, tally
        return "retry" not in tally

    def assert_serves(self, saved: str) -> None:
        """The puts show that every shard has a leader, whatever the reader has in its cache."""
        wait_until(lambda: self.assert_no_wrong_answer(saved), "every key is answered")
        self.put(saved)

    def assert_is_empty(self) -> None:
        wait_until(lambda: self.gets()["not-found"] == len(KEYS), "the fleet serves, empty")

    def assert_waits(self, *disks: str, saved: str) -> str:
        """Those masters elect nobody, and no answer is wrong. Gives what they log meanwhile."""
        masters = self.masters(*disks)
        return assert_none_elects(*masters, meanwhile=lambda: self.assert_no_wrong_answer(saved))

    def await_log(self, disk: str, *phrases: str) -> str:
        """Gives the first line from now on that has any of the phrases."""
        node = self.nodes[disk]
        start = len(node.log())

        def lines() -> list[str]:
            news = node.log()[start:].splitlines()
            return [line for line in news if any(phrase in line for phrase in phrases)]

        wait_until(lines, f"{disk} logs one of {phrases}")
        return lines()[0]
