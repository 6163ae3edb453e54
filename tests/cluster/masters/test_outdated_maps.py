"""A leader that has missed a master's removal does not undo it (bug 145)."""

import itertools
import os
import signal
import time
from contextlib import ExitStack

from harness import BIN, PATIENCE, running, wait_until
from hosts import masters_at
from network import between, dropping

MASTERS = masters_at(*"abcdef")  # The last has no vote in the root, whose members so stay alike.
# After a frame's header: an Order, to forget the master f. It is the last step of a removal.
LAST_ORDER = "meta l4proto tcp @ih,96,56 0x06040100000066"
TIME_TO_UNDO = 3


def c_cut_off_from(names):
    rules = (between(MASTERS["c"], MASTERS[name]) for name in names)
    return dropping(*itertools.chain.from_iterable(rules))


def test_a_master_that_sleeps_through_a_removal_gives_the_removed_one_no_vote(hosts, monkeypatch):
    """It wakes just as e stops, which hands it a shard that f had."""
    monkeypatch.setenv("POOLKV_SPREAD_FROM", "0")
    _, b, c, _, e, f = hosts.found(MASTERS, "--shards", 3)
    removal = [BIN / "poolkv", "remove-master", "f", "--masters", ",".join(MASTERS.values())]

    def shows(spare, replicas_of_f):
        status = hosts.status(MASTERS)
        counts = [it["replicas"] for it in status.get("masters", []) if it["name"] == "f"]
        return (status.get("spare_masters"), counts) == (spare, [replicas_of_f])

    wait_until(lambda: shows(spare=2, replicas_of_f=2), "the fleet is whole")
    wait_until(lambda: "poolkv_master_shards_led 1" in f.fetch("/metrics"), "f leads its shard")
    with ExitStack() as stack:
        with dropping(LAST_ORDER):
            with c_cut_off_from("bdef"), c.paused():
                time.sleep(0.3)  # It will wake to the root's beats of this moment,
                stack.enter_context(c_cut_off_from("a"))
                time.sleep(5)  # and to new links with the others.
                tool = stack.enter_context(running(*removal))
                wait_until(lambda: shows(spare=1, replicas_of_f=0), "f has no shard")
                time.sleep(1)  # The tool sees that too.
            time.sleep(0.3)
            os.kill(e.pid, signal.SIGTERM)
            assert e.exit_status() == 0
            time.sleep(TIME_TO_UNDO)
        tool.wait(PATIENCE)
        for master in (f, b):
            master.kill()

    time.sleep(1)  # For the leases that rest on the dead.
    wait_until(lambda: hosts.status(MASTERS).get("leaderless_shards") == 0, "three of five serve")
