"""A network of one test's own, in which fixed ports are free and packets can be dropped."""

import ctypes
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

_CLONE_NEWNET = 0x40000000
_libc = ctypes.CDLL(None, use_errno=True)


def cannot_run(why: str) -> None:
    """Skips the test, except in CI, which must run them all."""
    (pytest.fail if os.environ.get("CI") else pytest.skip)(why)


def needs_root(why: str) -> None:
    cannot_run(f"needs root, {why}")


def _configure(*command: str, script: str | None = None) -> None:
    path = f"{os.environ['PATH']}:/usr/sbin"
    subprocess.run(command, input=script, text=True, check=True, env={"PATH": path})


@contextmanager
def private_network() -> Iterator[None]:
    """Moves this thread there, and so every thread and process that it starts meanwhile."""
    with open("/proc/thread-self/ns/net") as former:
        if _libc.unshare(_CLONE_NEWNET) != 0:
            needs_root("to make a network namespace")
        try:
            _configure("ip", "link", "set", "lo", "up")
            yield
        finally:
            assert _libc.setns(former.fileno(), _CLONE_NEWNET) == 0


def require_private_network() -> None:
    here, outside = (os.readlink(f"/proc/{who}/ns/net") for who in ("thread-self", os.getppid()))
    assert here != outside, "disturb only a private network"


@contextmanager
def dropping(*rules: str) -> Iterator[None]:
    """Drops the packets that match these rules of nftables."""
    require_private_network()
    table = f"inet cut_{os.urandom(4).hex()}"
    chain = "\n".join(["type filter hook input priority 0;", *(f"{rule} drop" for rule in rules)])
    _configure("nft", "-f", "-", script=f"table {table} {{ chain input {{\n{chain}\n}}\n}}\n")
    try:
        yield
    finally:
        _configure("nft", "-f", "-", script=f"delete table {table}\n")


def between(one: str, other: str) -> tuple[str, str]:
    """The rules that cut two hosts apart, both ways. Each may be given with a port."""
    one, other = (address.partition(":")[0] for address in (one, other))
    return f"ip saddr {one} ip daddr {other}", f"ip saddr {other} ip daddr {one}"


@contextmanager
def throttled(rate: str) -> Iterator[None]:
    """All of the private network's traffic shares this rate, as tc writes it."""
    require_private_network()
    _configure("tc", *f"qdisc add dev lo root tbf rate {rate} burst 256k latency 20ms".split())
    try:
        yield
    finally:
        _configure("tc", "qdisc", "del", "dev", "lo", "root")


@contextmanager
def throttled_toward(address: str, rate: str, end: str = "dst") -> Iterator[None]:
    """What goes to this host, or comes from it if it is the `src`, shares a short queue's rate."""
    require_private_network()
    host = address.partition(":")[0]
    script = f"""
        qdisc add dev lo root handle 1: htb
        class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 1500
        qdisc add dev lo parent 1:1 bfifo limit 128k
        filter add dev lo parent 1: protocol ip u32 match ip {end} {host} flowid 1:1
    """
    _configure("ip", "link", "set", "lo", "mtu", "1500")
    _configure("tc", "-batch", "-", script=script)
    try:
        yield
    finally:
        _configure("tc", "qdisc", "del", "dev", "lo", "root")


def send_packets_singly() -> None:
    """So that a rule sees each as it would be on a wire, and not many as one."""
    require_private_network()
    _configure("ip", "link", "set", "lo", "gso_max_segs", "1")


def add_address(host: str) -> None:
    require_private_network()
    _configure("ip", "address", "add", host, "dev", "lo")
