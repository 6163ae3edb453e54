"""SOCKET.fresh holds for the next start, and for no later one (bug 771)."""

from pathlib import Path

from harness import BIN, metric, put_eventually, wait_until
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
    with owner.connect() as store:
        put_eventually(store, "later", b"value", pin=True)
    wait_until(lambda: metric(owner, "pool_kept"), "the pool is kept")

    owner.stop_for_restart()
    owner.restart([str(BIN / "poolkv-owner"), *owner.argv[1:]])

    assert contents(owner, ["later"]) == {"later": b"value"}
