"""Bug 167."""

import shutil

import pytest

import poolkv
from harness import output_of, put_eventually, read


def test_a_paused_owners_workers_get_no_value_that_a_new_fleet_has_replaced(start_cluster) -> None:
    cluster = start_cluster(masters=1, owners=2, replicas=1, pool_mib=16, flags=("--shards", 1))
    (master,), reader = cluster.masters, cluster.connect(1)
    put_eventually(reader, "key", b"old")
    assert read(reader, "key") == b"old"

    with cluster.owners[1].paused():
        master.kill()
        shutil.rmtree(master.data_dir)
        output_of(*master.argv, "--format", "--replicas", 1, "--shards", 1)
        master.restart()
        cluster.owners[0].restart()  # Which is quicker than to notice the new fleet.
        put_eventually(cluster.connect(0), "key", b"new")

        with pytest.raises(poolkv.Retry):
            reader.get("key", timeout=0.1)
