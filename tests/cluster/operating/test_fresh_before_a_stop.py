"""SOCKET.fresh holds for the next start, also if the owner has time to stop, as in a pod."""

import time
from pathlib import Path

import pytest

from harness import wait_until
from reboots import Start


@pytest.mark.parametrize("end", ["crash", "stop_for_restart", "terminate"])
def test_the_next_start_is_fresh(start_cluster: Start, end: str) -> None:
    fleet = start_cluster(masters=1, owners=2, replicas=1, pool_mib=32, flags=("--shards", 2))
    owner = fleet.owners[0]
    Path(f"{owner.socket}.fresh").touch()
    time.sleep(0.1)  # Until the operator's next command.
    getattr(owner, end)()
    owner.exit_status()  # So that the harness adds no flag.
    owner.restart()
    wait_until(owner.is_ready, "it is back")
    assert "starting as with --fresh" in owner.log()
