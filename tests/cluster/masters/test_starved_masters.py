"""Masters that are all equally short of cores."""

import os
import re
import subprocess
import time
from contextlib import ExitStack

import pytest

from harness import BIN, Node, running, wait_until
from hosts import masters_at

MASTERS = masters_at("m0", "m1", "m2")
GROUPS = 49
BUSY_LOOPS = 12  # On each master's one core.
SECONDS = 40


def total(masters: list[Node], name: str) -> int:
    pages = "".join(master.fetch("/metrics") for master in masters)
    return int(sum(map(float, re.findall(rf"^poolkv_master_{name} (\S+)", pages, re.MULTILINE))))


def are_in_their_places(masters: list[Node]) -> bool:
    """Until then leaders change because of the restarts, with or without load."""
    led = [total([master], "shards_led") for master in masters]
    return sum(led) == total(masters[:1], "shards") and max(led) - min(led) <= 1


@pytest.mark.hogs_cores
def test_no_leader_changes_because_of_load(hosts):
    cores = sorted(os.sched_getaffinity(0))[-3:]
    if len(cores) < 3:
        pytest.skip("needs three cores")
    masters = hosts.found(MASTERS)
    for master, core in zip(masters, cores, strict=True):
        master.restart(["taskset", "-c", str(core), *master.argv])
    wait_until(lambda: all(master.is_ready() for master in masters), "the masters are up")
    wait_until(lambda: are_in_their_places(masters), "the groups have gone back to their places")

    with ExitStack() as stack:
        load = ["control", "--connect", *MASTERS.values(), "--owners", 300, "--threads", 3]
        load += ["--keys", 100_000, "--load", 0.1, "--duration", 200]
        stack.enter_context(running(BIN / "poolkv-bench", *load, stdout=subprocess.DEVNULL))
        wait_until(lambda: total(masters, "values") > 95_000, "the keys are saved")
        handovers, terms = (total(masters, f"{it}_total") for it in ("handovers", "terms_led"))
        with ExitStack() as loops:
            for core in cores * BUSY_LOOPS:
                loops.enter_context(
                    running("taskset", "-c", core, "sh", "-c", "while :; do :; done")
                )
            time.sleep(SECONDS)
        reached = total(masters, "owners_reached")
        assert total(masters, "handovers_total") - handovers <= 3 * GROUPS
        assert total(masters, "terms_led_total") == terms
        assert reached == 3 * 300, "owners were answered too late to keep their leases"
