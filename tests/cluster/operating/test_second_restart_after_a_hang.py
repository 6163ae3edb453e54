"""An owner that was replaced while it hung stays away, though its heir is restarted too."""

import pytest
from test_hung_daemons import main_thread_stopped

from harness import BIN, metric, put_eventually, running, wait_until
from hosts import Hosts, masters_at
from known_bugs import known_bug, promise

MASTERS = masters_at("a")


@pytest.mark.parametrize("fails_once", [False, pytest.param(True, marks=known_bug(804))])
def test_it_does_not_fence_its_replacement(hosts: Hosts, fails_once: bool) -> None:
    (master,) = hosts.found(MASTERS, "--shards", 2, "--max-value", "1MiB", "--replicas", 1)
    with running(BIN / "poolkv-keeper", "--socket", hosts.dir / "o0.sock.keeper"):
        old = hosts.start_owner(0, MASTERS, "--hang-timeout", "12s")
        hosts.await_health(MASTERS, "o0")
        wait_until(lambda: metric(old, "pool_kept"), "the pool is kept")
        with main_thread_stopped(old):
            socket = str(hosts.dir / "new.sock")
            flags = ["--name", "o0", "--machine", "new", "--socket", socket, "--pool", "64MiB"]
            new = hosts._start("poolkv-owner", "new", "127.0.2.9:7200", MASTERS, flags, socket)
            put_eventually(hosts.connect(new), "key", b"value", pin=True)
            wait_until(lambda: "ending, since" in old.log(), "the hang is noticed")
            old.exit_status()
        if fails_once:
            with master.paused():
                old.restart()
                wait_until(lambda: old.log().count("started with") > 1, "its heir runs")
                old.stop_for_restart()
        old.restart()
        wait_until(lambda: not (old.is_running() and new.is_running()), "one is fenced")
        (new if old.is_running() else old).exit_status()
        with promise():
            assert new.is_running()
