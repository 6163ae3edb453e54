"""Bug 683: an owner with a bad disk goes once the other holders have closed theirs."""

import os
import signal

import pytest

from harness import KIB, metric, payload, put_eventually, wait_until
from known_bugs import known_bug, promise
from reboots import Start, boot, contents, shut_down, start_with_disks


@pytest.mark.parametrize(
    "trigger", ["none", "paused", "restarted", pytest.param("went bad", marks=known_bug(683))]
)
def test_an_owner_with_a_bad_disk_goes_after_the_others(start_cluster: Start, trigger: str) -> None:
    fleet = start_with_disks(start_cluster, "16MiB", flags="--drain-timeout 3s")
    bad, sound = fleet.owners
    shut_down([bad])
    if trigger != "went bad":
        os.link(bad.disk / "poolkv.index", bad.disk / "link")  # No owner opens such a file.
    boot([bad])
    fleet.tool("wait")
    with sound.connect() as store:
        for number in range(8):
            put_eventually(store, f"{number}", payload(number, 64 * KIB))

    if trigger == "went bad":
        wait_until(lambda: metric(bad, "disk_copies") == 8, "they are written")
    if trigger == "paused":
        with bad.paused():
            shut_down([sound])
    else:
        shut_down([sound])
    if trigger in ("restarted", "went bad"):
        bad.stop_for_restart()
        os.link(bad.disk / "poolkv.index", bad.disk / "later link")
        boot([bad])
        with bad.connect() as store:
            assert store.get("0", timeout=30)
    os.kill(bad.pid, signal.SIGTERM)
    try:
        with promise():
            wait_until(lambda: not bad.is_running(), "it has gone", 25)
    finally:
        bad.kill()
    boot([sound])
    values = {f"{number}": payload(number, 64 * KIB) for number in range(8)}
    assert contents(sound, values) == values
