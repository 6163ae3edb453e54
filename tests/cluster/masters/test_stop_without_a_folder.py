"""A master that has lost its folder can be restarted, also with the chart's flag (bug 540)."""

import os
import shutil
import signal

from harness import wait_until


def test_a_master_goes_while_both_others_are_well(start_cluster):
    fleet = start_cluster(owners=2, pool_mib=16, flags=("--shards=4",))
    master = fleet.masters[0]
    master.restart([*master.argv, "--stay-while-needed"])
    fleet.tool("wait", master.name)
    shutil.rmtree(master.data_dir)
    wait_until(lambda: fleet.status()["masters"][0]["disk_stalled"], "the status tells of it")

    os.kill(master.pid, signal.SIGTERM)

    wait_until(lambda: not master.is_running(), "it has gone", 20)
    assert master.exit_status() == 0
