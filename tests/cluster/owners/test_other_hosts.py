"""Another boot id alone is no proof that a kept pool has gone (bugs 1409 and 1411)."""

import time
from pathlib import Path

import pytest

from containers import new_boot_id, on_host
from harness import (
    KIB,
    Cluster,
    Node,
    free_port,
    metric,
    payload,
    put_eventually,
    run,
    running,
    wait_until,
)
from network import needs_root
from reboots import Start, contents, shut_down, start_with_disks

PINS = {f"{number}": payload(number, 4 * KIB) for number in range(30)}
TIME_TO_ASK_AGAIN = 4  # Seconds, for an owner that was refused.


@pytest.fixture(autouse=True)
def namespaces() -> None:
    if run("/usr/bin/unshare", "--uts", "--mount", "true").returncode != 0:
        needs_root("to give owners boot ids of their own")


def put_pins(fleet: Cluster) -> None:
    with fleet.connect(0) as store:
        for key, value in PINS.items():
            put_eventually(store, key, value, pin=True)


@pytest.fixture
def fleet(start_cluster: Start) -> Cluster:
    """Its first owner has the last copies."""
    fleet = start_cluster(masters=1, owners=2, pool_mib=32, flags=("--shards", 2))
    put_pins(fleet)
    wait_until(lambda: metric(fleet.owners[0], "pool_kept"), "the pool is kept")
    fleet.owners[1].kill()
    return fleet


def with_flags(owner: Node, **flags: object) -> list[str]:
    argv = list(owner.argv)
    for name, value in flags.items():
        argv[argv.index(f"--{name}") + 1] = str(value)
    return argv


def socket_elsewhere(fleet: Cluster) -> Path:
    (folder := fleet.dir / "elsewhere").mkdir(0o700)
    return folder / "socket"


def elsewhere(fleet: Cluster, owner: Node, **flags: object) -> list[str]:
    ports = {flag: f"127.0.0.1:{free_port()}" for flag in ("listen", "http")}
    return with_flags(owner, socket=socket_elsewhere(fleet), **ports, **flags)


def await_verdict(log: Path) -> None:
    wait_until(
        lambda: "last copies of" in log.read_text() or "joined" in log.read_text(), "it is judged"
    )


@pytest.mark.parametrize("how", ["runs", "restarts", "runs under the same machine name"])
def test_a_new_host_waits_under_the_name_of_an_owner_that(fleet: Cluster, how: str) -> None:
    owner, log = fleet.owners[0], fleet.dir / "newcomer.log"
    machine = {} if "machine" in how else {"machine": "new"}
    argv = elsewhere(fleet, owner, **machine)
    if how == "restarts":
        owner.stop_for_restart()
    with log.open("w") as errors, running(*on_host("new", new_boot_id()), *argv, stderr=errors):
        await_verdict(log)
        assert "another --name" in log.read_text()
        if how == "restarts":
            owner.restart()
        assert contents(owner, PINS) == PINS


def test_a_namesake_that_waits_stays_out_while_the_owner_restarts(fleet: Cluster) -> None:
    """Bug 1630."""
    owner, log = fleet.owners[0], fleet.dir / "newcomer.log"
    argv = elsewhere(fleet, owner)
    with log.open("w") as errors, running(*on_host("new", new_boot_id()), *argv, stderr=errors):
        await_verdict(log)
        owner.stop_for_restart()
        time.sleep(TIME_TO_ASK_AGAIN)
        owner.restart()
        assert contents(owner, PINS) == PINS
        assert "joined" not in log.read_text()


def test_a_new_host_waits_under_the_name_of_a_stopped_disk(start_cluster: Start) -> None:
    """Bug 1633."""
    fleet = start_with_disks(start_cluster, "64MiB", owners=1)
    (owner,), log = fleet.owners, fleet.dir / "newcomer.log"
    put_pins(fleet)
    shut_down([owner])
    argv = elsewhere(fleet, owner, machine="new", disk=fleet.dir / "elsewhere/disk")
    with log.open("w") as errors, running(*on_host("new", new_boot_id()), *argv, stderr=errors):
        await_verdict(log)
        assert "joined" not in log.read_text()
        owner.restart()
        assert contents(owner, PINS) == PINS


def test_a_stopped_disk_moves_to_a_new_host(start_cluster: Start) -> None:
    fleet = start_with_disks(start_cluster, "64MiB", owners=1)
    (owner,), log = fleet.owners, fleet.dir / "newcomer.log"
    put_pins(fleet)
    shut_down([owner])
    argv = elsewhere(fleet, owner, machine="new")
    with log.open("w") as errors, running(*on_host("new", new_boot_id()), *argv, stderr=errors):
        wait_until(lambda: "joined the fleet" in log.read_text(), "it has joined")


def test_an_owner_joins_by_itself_after_a_boot_of_its_host(fleet: Cluster) -> None:
    owner = fleet.owners[0]
    owner.crash()
    owner.restart(
        [*on_host("same", new_boot_id()), *with_flags(owner, socket=socket_elsewhere(fleet))]
    )
    wait_until(lambda: "joined the fleet" in owner.log(), "it has joined")


def test_a_runtimes_own_boot_id_is_no_boot(fleet: Cluster) -> None:
    owner = fleet.owners[0]
    owner.crash()
    container = on_host("same", new_boot_id(), is_from_runtime=True)
    owner.restart([*container, *with_flags(owner, socket=socket_elsewhere(fleet))])
    wait_until(lambda: "last copies of" in owner.log() or "joined" in owner.log(), "it is judged")
    owner.crash()
    owner.restart()
    assert contents(owner, PINS) == PINS
