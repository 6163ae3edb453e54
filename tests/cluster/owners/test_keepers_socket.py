"""An owner finds its keeper only by a path, which somebody may delete."""

from pathlib import Path

import pytest

from harness import Cluster, metric, put_eventually, wait_until
from reboots import Start, contents


@pytest.fixture
def fleet(start_cluster: Start) -> Cluster:
    fleet = start_cluster(masters=1, owners=1, replicas=1, pool_mib=32)
    with fleet.owners[0].connect() as store:
        put_eventually(store, "key", b"value", pin=True)
    wait_until(lambda: metric(fleet.owners[0], "pool_kept"), "the pool is kept")
    return fleet


def crash_without_the_socket(fleet: Cluster) -> None:
    Path(fleet.keepers[0].socket).unlink()
    fleet.owners[0].crash()
    fleet.owners[0].restart()


def test_a_pool_outlasts_a_crash_while_its_keepers_socket_is_missing(fleet: Cluster) -> None:
    owner, keeper = fleet.owners[0], fleet.keepers[0]
    with keeper.paused():
        crash_without_the_socket(fleet)
        wait_until(lambda: keeper.socket in owner.log(), "it has missed its keeper's socket")
    assert contents(owner, ["key"]) == {"key": b"value"}


def test_an_owner_does_not_start_beside_a_keeper_that_it_cannot_reach(fleet: Cluster) -> None:
    owner, keeper = fleet.owners[0], fleet.keepers[0]
    with keeper.paused():
        crash_without_the_socket(fleet)
        wait_until(
            lambda: not owner.is_running() or "started with" in owner.log(),
            "it has given up waiting",
        )
        assert "Resume or kill that keeper" in owner.log()
        assert owner.exit_status() == 1
    owner.restart()
    assert contents(owner, ["key"]) == {"key": b"value"}
