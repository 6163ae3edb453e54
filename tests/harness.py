"""Real clusters for tests, started with `poolkv up`. POOLKV_BUILD chooses the build."""

from __future__ import annotations

import argparse
import json
import logging
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import textwrap
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

import numpy as np

import poolkv

ROOT = Path(__file__).resolve().parent.parent
BIN = Path(os.environ.get("POOLKV_BUILD", ROOT / "build")).resolve() / "bin"

KIB = 1024
MIB = 1024 * KIB

# Seconds. Only a failing test waits this long.
PATIENCE = 60


def payload(seed: object, size: int) -> bytes:
    return random.Random(str(seed)).randbytes(size)


def read(store: poolkv.Client, key: str | bytes) -> bytes | None:
    view = store.get(key, timeout=PATIENCE)
    if view is None:
        return None
    with view:
        return bytes(view)


def wait_until(condition: Callable[[], object], what: str, patience: float = PATIENCE) -> None:
    deadline = time.monotonic() + patience
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.02)


def put_eventually(store: poolkv.Client, key: str, data: bytes, pin: bool = False) -> None:
    """For after a fault, when puts may be refused for a while."""

    def saved() -> bool:
        with suppress(poolkv.Refused, poolkv.OutcomeUnknown):
            store.put(key, data, pin=pin)
            return True
        return False

    wait_until(saved, f"{key} is saved")


def run(program: str, *arguments: object, **options) -> subprocess.CompletedProcess[bytes]:
    command = [str(part) for part in (BIN / program, *arguments)]
    options.setdefault("timeout", 2 * PATIENCE)
    return subprocess.run(command, capture_output=True, **options)


def output_of(program: str, *arguments: object, **options) -> bytes:
    done = run(program, *arguments, **options)
    assert done.returncode == 0, done.stderr.decode()
    return done.stdout


def complaint(program: str, *arguments: object, **options) -> str:
    done = run(program, *arguments, **options)
    assert done.returncode > 0, "it should fail, and not by a signal"
    return done.stderr.decode()


@contextmanager
def running(*command: object, **options) -> Iterator[subprocess.Popen[str]]:
    """A process that is killed at the end."""
    with subprocess.Popen(list(map(str, command)), text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def worker(script: str, *arguments: object):
    """Runs Python in another process."""
    script = textwrap.dedent(script)
    return running(sys.executable, "-u", "-c", script, *arguments, stdout=subprocess.PIPE)


# Above those that the kernel lends to outgoing connections, and those of `poolkv up`.
_SPARE_PORTS = range(61000, 65536)
_claims_on_ports: list[socket.socket] = []


def free_port(count: int = 1) -> int:
    """The first of so many in a row. No call in any process gives them again while this runs."""
    for first in random.SystemRandom().sample(_SPARE_PORTS[:-count], 1000):
        if all(map(_claim_port, range(first, first + count))):
            return first
    raise AssertionError("no port is free")


def _claim_port(port: int) -> bool:
    claim = socket.socket(socket.AF_UNIX)
    try:
        claim.bind(f"\0poolkv-port-{port}")
        socket.create_server(("", port)).close()
    except OSError:
        claim.close()
        return False
    _claims_on_ports.append(claim)
    return True


def accepts_connections(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def _stat_of(pid: int) -> list[str]:
    """The fields after its name. Empty if there is no such process."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []


def _state_of(pid: int) -> str:
    return (_stat_of(pid) or ["Z"])[0]


def _count_threads(pid: int) -> int:
    with suppress(FileNotFoundError, ProcessLookupError):  # It has been reaped meanwhile.
        return len(os.listdir(f"/proc/{pid}/task"))
    return 0


def _birth_of(pid: int) -> str | None:
    """On a busy machine, a number that is given up is another process's within seconds."""
    return stat[19] if (stat := _stat_of(pid)) else None


@contextmanager
def process_paused(pid: int) -> Iterator[None]:
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: _state_of(pid) == "T", f"process {pid} is stopped")
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


class Node:
    def __init__(self, entry: dict, directory: Path) -> None:
        self.name: str = entry["name"]
        self.pid: int = entry["pid"]
        self._birth = _birth_of(self.pid)
        self.argv: list[str] = entry["argv"]
        self.address: str = entry["address"]
        self.http: str = entry["http"]
        self.socket: str = entry.get("socket", "")
        self._log = directory / f"{self.name}.restarted.log"
        self._child: subprocess.Popen[bytes] | None = None
        self._killed = False
        self._may_keep_pool = False
        self.keeper: Node | None = None

    @property
    def data_dir(self) -> Path:
        return Path(self.argv[self.argv.index("--data-dir") + 1])

    @property
    def disk(self) -> Path:
        return Path(self.argv[self.argv.index("--disk") + 1])

    def log(self) -> str:
        """What it has written since a test first started it."""
        return self._log.read_text(errors="replace")

    def forget_log(self) -> None:
        self._log.unlink()

    def is_running(self) -> bool:
        return not self._killed and _state_of(self.pid) != "Z" and self._has_its_number()

    def _has_its_number(self) -> bool:
        return _birth_of(self.pid) == self._birth

    def died_by_itself(self) -> bool:
        return not self._killed and not self.is_running()

    def fetch(self, path: str) -> str:
        with urllib.request.urlopen(f"http://{self.http}{path}", timeout=PATIENCE) as response:
            return response.read().decode()

    def is_ready(self) -> bool:
        with suppress(OSError):
            return bool(self.fetch("/readyz"))
        return False

    def connect(self, namespace: str = "") -> poolkv.Client:
        """An owner has no socket for a moment whenever it starts, or starts afresh."""
        deadline = time.monotonic() + PATIENCE
        while True:
            try:
                return poolkv.connect(self.socket, timeout=PATIENCE, namespace=namespace)
            except poolkv.SystemFailure as error:
                if "cannot connect" not in str(error) or time.monotonic() > deadline:
                    raise
            time.sleep(0.02)

    def terminate(self) -> None:
        os.kill(self.pid, signal.SIGTERM)
        self._await_end()
        assert not self._child or self._child.returncode == 0, (
            f"{self.name} ended with {self._child.returncode}:\n{self.log()[-8000:]}"
        )

    def stop_for_restart(self) -> None:
        os.kill(self.pid, signal.SIGUSR2)
        assert not self.exit_status()

    def crash(self) -> None:
        """Only the process fails."""
        os.kill(self.pid, signal.SIGKILL)
        self.exit_status()

    def kill(self) -> None:
        self._may_keep_pool = False
        if self.is_running():
            os.kill(self.pid, signal.SIGKILL)
        self._await_end()

    def exit_status(self) -> int | None:
        """Waits until it ends by itself. Only a restarted node's status is known."""
        self._await_end()
        self._may_keep_pool = True
        return self._child.returncode if self._child else None

    def _await_end(self) -> None:
        if self._killed:
            return  # By now its number may be another process's.
        # The main thread is a zombie before the others have closed the process's sockets.
        wait_until(
            lambda: (
                not self._has_its_number()
                or (not self.is_running() and _count_threads(self.pid) <= 1)
            ),
            f"{self.name} has ended",
        )
        self._killed = True
        if self._child:
            self._child.wait()

    def restart(self, argv: list[str] | None = None) -> None:
        """An owner comes back empty, as on a new machine, unless `exit_status` saw it end."""
        argv = argv or self.argv
        if not self._may_keep_pool and str(BIN / "poolkv-owner") in map(str, argv):
            argv = [*argv, "--fresh"]
            self.kill()
            if self.keeper and self.keeper.is_running():
                self.keeper.restart()
        self.kill()
        with self._log.open("ab") as log:
            self._child = subprocess.Popen(argv, stdout=log, stderr=log)
        self.pid = self._child.pid
        self._birth = _birth_of(self.pid)
        self._killed = False

    def argv_with(self, flag: str, value: object) -> list[str]:
        argv = list(self.argv)
        argv[argv.index(flag) + 1] = str(value)
        return argv

    def paused(self) -> AbstractContextManager[None]:
        return process_paused(self.pid)


def metric(owner: Node, name: str, family: str = "owner") -> float:
    found = re.search(rf"^poolkv_{family}_{name} (\S+)", owner.fetch("/metrics"), re.MULTILINE)
    return float(found[1])


def address_of(buffer) -> int:
    """A bare address, which holds no lease."""
    return np.frombuffer(buffer, np.uint8).ctypes.data


def pool_files(owner: Node, name: str = "poolkv-pool") -> list[Path]:
    """Each once, though the owner has it open for its keeper too."""
    by_inode = {}
    for path in Path(f"/proc/{owner.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if name in os.readlink(path):
                by_inode[path.stat().st_ino] = path
    return list(by_inode.values())


@contextmanager
def back_door(owner: Node, address: int) -> Iterator[Callable[[bytes], object]]:
    """Gives a way to write where this view now lies in the owner's pool.

    No mapping stops it, as none stops failing memory.
    """
    for line in Path("/proc/self/maps").read_text().splitlines():
        span, _, offset, _, inode = line.split()[:5]
        begin, end = (int(bound, 16) for bound in span.split("-"))
        if begin <= address < end:
            break
    for path in pool_files(owner):
        if path.stat().st_ino == int(inode):
            break
    else:
        raise AssertionError(f"the address is not in {owner.name}'s pool")
    with path.open("r+b") as pool:
        yield lambda data: os.pwrite(pool.fileno(), data, int(offset, 16) + address - begin)


def spoil(owner: Node, store: poolkv.Client, key: str) -> None:
    """Changes the first 8 bytes of the owner's copy. `store` is a client of that owner."""
    with store.get(key, timeout=PATIENCE) as view, back_door(owner, address_of(view)) as write:
        write(b"spoiled!")


class Events:
    """A running `poolkv events`. Calling it gives those so far."""

    def __init__(self, pid: int, output: Path) -> None:
        self.paused = lambda: process_paused(pid)
        self._output = output

    def __call__(self) -> list[dict]:
        return [json.loads(line) for line in self._output.read_text().split("\n")[:-1]]


# The owners' flags for each kind of data link. The first is a fleet's default between machines.
LINK_FLAGS = {
    "sealed": "--encrypt-data",
    "tls": "--encrypt-data --data-cipher=tls",
    "plain": "--encrypt-data=false",
}


def _with_links(flags: tuple[object, ...], links: str) -> list[str]:
    """Flags for `poolkv up` of any release, which heeds only its last --owner-flags."""
    if "--no-tls" in flags:
        return list(map(str, flags))
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("--owner-flags", default="")
    known, others = parser.parse_known_args(list(map(str, flags)))
    return [*others, f"--owner-flags={LINK_FLAGS[links]} {known.owner_flags}"]


class Cluster:
    def __init__(
        self,
        masters: int = 3,
        owners: int = 4,
        replicas: int = 2,
        pool_mib: int = 128,
        flags: tuple[object, ...] = (),
        programs: Path = BIN,
        links: str = "sealed",
    ):
        # Not pytest's own folder, whose path is too long for a socket.
        self.dir = Path(tempfile.mkdtemp(prefix="poolkv-"))
        self.pool_bytes = pool_mib * MIB
        self._clients: list[poolkv.Client] = []
        shape = ["--masters", masters, "--owners", owners, "--replicas", replicas]
        shape += _with_links(flags, links)
        tool = str(programs / "poolkv")
        output_of(tool, "up", "--dir", self.dir, "--detach", "--pool", f"{pool_mib}MiB", *shape)
        nodes = json.loads((self.dir / "cluster.json").read_text())
        self.masters = [Node(entry, self.dir) for entry in nodes["masters"]]
        self.owners = [Node(entry, self.dir) for entry in nodes["owners"]]
        self.keepers = [Node(entry, self.dir) for entry in nodes.get("keepers", [])]
        for owner, keeper in zip(self.owners, self.keepers, strict=False):
            owner.keeper = keeper

    def connect(self, owner: int, namespace: str = "") -> poolkv.Client:
        self._clients.append(self.owners[owner].connect(namespace))
        return self._clients[-1]

    def connect_to_all(self) -> list[poolkv.Client]:
        return [self.connect(owner) for owner in range(len(self.owners))]

    def tool(self, *arguments: object) -> str:
        return output_of("poolkv", *arguments, "--dir", self.dir).decode()

    @contextmanager
    def following_events(self) -> Iterator[Events]:
        path = self.dir / "events.jsonl"
        command = [BIN / "poolkv", "events", "--dir", self.dir]
        with (
            path.open("wb") as output,
            subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE) as process,
        ):
            try:
                assert b"following" in process.stderr.readline()
                yield Events(process.pid, path)
            finally:
                process.kill()

    def retire_last_owner(self) -> None:
        """The only way for pins to go beyond their limit."""
        owner = self.owners.pop()
        try:
            self.tool("drain", owner.name)
        finally:
            owner.kill()
        self.tool("remove", owner.name)

    def status(self) -> dict:
        return json.loads(self.tool("status", "--json"))

    def close(self) -> None:
        """Fails if a node crashed, as it does at a broken invariant or a sanitizer's finding."""
        for client in self._clients:
            client.close()
        nodes = self.masters + self.owners + self.keepers
        crashed = {node.name: node.exit_status() for node in nodes if node.died_by_itself()}
        for node in nodes:
            node.kill()
        for log in sorted(self.dir.rglob("*.log")):
            # pytest shows this only for a test that failed.
            logging.info("%s:\n%s", log.name, log.read_bytes()[-6000:].decode(errors="replace"))
        shutil.rmtree(self.dir)
        assert not crashed, f"crashed, with these statuses: {crashed}"
