"""SOCKET.fresh holds for the next start, and for no later one (bug 771)."""

from pathlib import Path

from old_fleets import pin_with_client, start_as_new

from harness import metric, wait_until
from reboots import Start, contents
from released import RELEASE_0_2


def test_an_order_that_release_0_2_has_ignored_is_void(start_cluster: Start) -> None:
    shape = {"masters": 1, "owners": 1, "replicas": 1, "pool_mib": 32}
    flags = ("--shards", 2, "--disk", "16MiB")
    fleet = start_cluster(**shape, flags=flags, programs=RELEASE_0_2 / "bin")
    (owner,) = fleet.owners
    Path(f"{owner.socket}.fresh").touch()
    owner.crash()
    owner.restart()
    wait_until(owner.is_ready, "it is back")
    pin_with_client("0.2", owner, {"later": b"value"})
    wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")

    owner.stop_for_restart()
    fleet.masters[0].terminate()
    start_as_new(fleet.masters + fleet.owners)

    assert contents(owner, ["later"]) == {"later": b"value"}
