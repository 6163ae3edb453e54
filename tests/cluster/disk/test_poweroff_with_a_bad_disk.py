"""A host with a bad disk powers off too, unless the masters have gone before it (bug 684)."""

import os
import signal
from contextlib import suppress

import pytest

from harness import put_eventually, wait_until
from known_bugs import known_bug, promise
from reboots import Start, boot, contents, shut_down, start_with_disks


@pytest.mark.parametrize(
    ("masters_go", "order"),
    [
        (False, "last"),
        (False, "third"),
        *(pytest.param(True, at, marks=known_bug(684)) for at in ("last", "third", "restarted")),
    ],
)
def test_a_host_with_a_bad_disk_powers_off(
    start_cluster: Start, masters_go: bool, order: str
) -> None:
    fleet = start_with_disks(start_cluster, "16MiB", 5, 3, "--drain-timeout 2s")
    bad = fleet.owners[4]
    shut_down([bad])
    os.link(bad.disk / "poolkv.index", bad.disk / "link")  # No owner opens such a file.
    boot([bad])
    fleet.tool("wait")
    with bad.connect() as store:
        for number in range(20):
            put_eventually(store, f"{number}", b"value")
    for host in range(2):
        shut_down([fleet.owners[host]])
        shut_down([fleet.masters[host]] if masters_go else [])
    shut_down(fleet.owners[2:4] if order != "third" else [])
    if order == "restarted":
        bad.crash()
        boot([bad])
        wait_until(lambda: bad.log().count("running without the disk") == 2, "it runs")
    os.kill(bad.pid, signal.SIGTERM)
    try:
        with suppress(AssertionError):  # The values must last even if it has to be killed.
            wait_until(lambda: not bad.is_running(), "it has gone", 25)
        has_gone = not bad.is_running()
    finally:
        bad.kill()
    shut_down(fleet.owners[2:4] if order == "third" else [])
    boot((fleet.masters[:2] if masters_go else []) + fleet.owners[:4])
    values = {f"{number}": b"value" for number in range(20)}
    assert contents(fleet.owners[0], values) == values
    with promise():
        assert has_gone
