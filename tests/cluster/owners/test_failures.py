"""Single failures, with real processes. tests/faults mixes many, and checks the histories."""

import itertools
from contextlib import suppress

import pytest

import poolkv
from harness import KIB, MIB, PATIENCE, payload, put_eventually, read, wait_until, worker

QUORUM_READS = "poolkv_owner_quorum_reads_total"


def put_pinned(stores, count=48):
    values = {f"pinned/{index}": payload(index, 200 * KIB + index) for index in range(count)}
    for (key, value), store in zip(values.items(), itertools.cycle(stores)):
        store.put(key, value, pin=True, timeout=PATIENCE)
    return values


def assert_serves(stores, values):
    for index, store in enumerate(stores):
        assert [key for key, value in values.items() if read(store, key) != value] == []
        put_eventually(store, f"afterwards/{index}", b"puts resume")


@pytest.mark.parametrize(("owner", "master"), [(0, 0), (1, 1), (2, 2), (3, 0)])
def test_an_owner_and_a_master_are_killed(start_cluster, owner, master):
    cluster = start_cluster()
    stores = cluster.connect_to_all()
    values = put_pinned(stores)

    cluster.owners[owner].kill()
    cluster.masters[master].kill()
    del stores[owner]

    assert_serves(stores, values)


def test_a_quorum_answers_for_a_leader_that_is_stopped(start_cluster):
    cluster = start_cluster()
    stores = cluster.connect_to_all()
    values = put_pinned(stores[:1], count=96)
    absent = [f"absent/{index}" for index in range(200)]
    leads = {master["name"]: master["leads"] for master in cluster.status()["masters"]}
    busiest = max(cluster.masters, key=lambda master: leads[master.name])

    def quorum_reads() -> float:
        lines = cluster.owners[3].fetch("/metrics").splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(QUORUM_READS))

    before = quorum_reads()
    with busiest.paused():
        assert stores[3].contains_many(absent, timeout=PATIENCE) == [False] * len(absent)
        assert [key for key, value in values.items() if read(stores[3], key) != value] == []
    assert quorum_reads() > before


def test_three_copies_and_five_masters_outlast_two_of_each(start_cluster):
    cluster = start_cluster(masters=5, owners=5, replicas=3)
    stores = cluster.connect_to_all()
    values = put_pinned(stores)
    assert {len(set(stores[0].where(key).owners)) for key in values} == {3}

    for node in cluster.owners[:2] + cluster.masters[:2]:
        node.kill()

    assert_serves(stores[2:], values)


def test_two_owners_of_one_machine_never_hold_both_copies(start_cluster):
    cluster = start_cluster()
    first, second = cluster.owners[:2]
    machine = first.argv[first.argv.index("--machine") + 1]
    second.restart(second.argv_with("--machine", machine))
    wait_until(lambda: is_listening(second), "the owner is back")
    stores = cluster.connect_to_all()
    put_eventually(stores[1], "probe", b"")

    values = put_pinned(stores)
    for key in values:
        assert set(stores[0].where(key).owners) != {first.name, second.name}
    first.kill()
    second.kill()

    assert_serves(stores[2:], values)


def is_listening(owner):
    with suppress(poolkv.Error), poolkv.connect(owner.socket):
        return True
    return False


def test_a_client_and_its_views_survive_a_restart_of_the_owner(start_cluster):
    cluster = start_cluster()
    store = cluster.connect(0)
    values = put_pinned([store], count=8)
    view = store.get("pinned/0")
    slot = store.reserve("begun before", 4)

    cluster.owners[0].restart()

    assert_serves([store], values)
    assert bytes(view) == values["pinned/0"]
    slot.buffer[:] = b"late"
    with pytest.raises(poolkv.Refused):
        slot.commit()
    assert read(store, "begun before") is None


HOLDER = """
    import sys, time, poolkv
    store = poolkv.connect(sys.argv[1])
    held = []
    for index in range(4):
        store.put(f"held/{index}", bytes(2 << 20), timeout=60)
        held.append(store.get(f"held/{index}", timeout=60))
        store.delete(f"held/{index}", timeout=60)
        held.append(store.reserve("never committed", 2 << 20, timeout=60))
    print("holding")
    time.sleep(600)
"""


def test_the_leases_and_reservations_of_dead_workers_come_back(start_cluster):
    cluster = start_cluster(owners=2, pool_mib=64)
    # Either kind alone adds up to more than the pool.
    for _ in range(10):
        with worker(HOLDER, cluster.owners[0].socket) as holder:
            assert holder.stdout.readline() == "holding\n"

    store = cluster.connect(0)
    for index in range(32):
        put_eventually(store, f"pinned/{index}", payload(index, MIB), pin=True)
    assert read(store, "never committed") is None
