"""An owner finds its keeper only by a path, which somebody may delete."""

from pathlib import Path

from harness import metric, put_eventually, wait_until
from reboots import Start, contents


def test_a_pool_outlasts_a_crash_while_its_keepers_socket_is_missing(start_cluster: Start) -> None:
    fleet = start_cluster(masters=1, owners=1, replicas=1, pool_mib=32)
    owner = fleet.owners[0]
    with owner.connect() as store:
        put_eventually(store, "key", b"value", pin=True)
    wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")

    with fleet.keepers[0].paused():
        Path(fleet.keepers[0].socket).unlink()
        owner.crash()
        owner.restart()
        wait_until(
            lambda: "waiting for the keeper" in owner.log() or owner.is_ready(),
            "it has missed its keeper's socket",
        )
    assert contents(owner, ["key"]) == {"key": b"value"}
