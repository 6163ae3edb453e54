"""A master that stays while it is needed outlasts a pause of the other one (bug 543)."""

import os
import signal
import time

from harness import wait_until
from known_bugs import known_bug, promise


@known_bug(543, by_a_race=True)
def test_the_fleet_resumes_after_a_pause_in_a_held_rollout(start_cluster):
    fleet = start_cluster(owners=2, pool_mib=16, flags=("--shards=4",))
    down, other, needed = fleet.masters
    needed.restart([*needed.argv, "--stay-while-needed"])
    fleet.tool("wait", needed.name)
    store = fleet.connect(0)
    down.kill()
    os.kill(needed.pid, signal.SIGTERM)
    wait_until(lambda: "staying" in needed.log(), "it stays")

    with other.paused():
        time.sleep(15)
    if not needed.is_running():
        needed.restart()  # As its controller would.

    with promise():
        wait_until(lambda: not any(store.put_many(["key"], [b"value"])), "a put is saved", 20)
