"""A disk behind the pool: it adds room, outlasts restarts, and at its worst costs only hits."""

import json
import os
import shutil
import signal
import stat
from contextlib import suppress
from pathlib import Path

import pytest
from disk_shim import DiskShim

import poolkv
from harness import (
    KIB,
    MIB,
    PATIENCE,
    Cluster,
    Node,
    complaint,
    metric,
    output_of,
    payload,
    put_eventually,
    read,
    wait_until,
)

POOL_MIB = 32
SIZE = 500 * KIB + 1
# Few enough to fit a pool many times over, so that none is evicted before it is written.
BATCH = 8


def keys_of(name: str, count: int) -> list[str]:
    return [f"{name}/{index}" for index in range(count)]


# More than three pools' worth.
MANY = keys_of("many", 200)
FEW = keys_of("few", 20)


@pytest.fixture
def start(start_cluster):
    def started(owners=2, replicas=2, disk="256MiB", flags=()):
        flags = ("--disk", disk, "--shards", 6, *flags)
        cluster = start_cluster(owners=owners, replicas=replicas, pool_mib=POOL_MIB, flags=flags)
        await_states(cluster, "working")
        return cluster

    return started


def folder_of(owner: Node) -> Path:
    return Path(owner.argv[owner.argv.index("--disk") + 1])


def log_of(cluster: Cluster, owner: Node) -> str:
    return "".join(log.read_text() for log in cluster.dir.glob(f"{owner.name}.*log"))


def is_in_state(owner: Node, state: str) -> bool:
    with suppress(OSError):
        return owner.is_ready() and f'disk_state{{state="{state}"}} 1' in owner.fetch("/metrics")
    return False


def await_state(owner: Node, *states: str) -> None:
    wait_until(
        lambda: any(is_in_state(owner, state) for state in states),
        f"{owner.name}'s disk is {states}",
    )


def await_states(cluster: Cluster, *states: str) -> None:
    for owner in cluster.owners:
        await_state(owner, *states)


def total(cluster: Cluster, name: str) -> float:
    return sum(metric(owner, name) for owner in cluster.owners if owner.is_running())


def put_on_disk(cluster: Cluster, store, keys, copies=2, version="", pin=False) -> None:
    written = total(cluster, "disk_written_bytes_total")
    for count, key in enumerate(keys, start=1):
        put_eventually(store, key, payload(key + version, SIZE), pin=pin)
        if count % BATCH == 0 or count == len(keys):
            wanted = written + count * copies * SIZE
            wait_until(
                lambda wanted=wanted: total(cluster, "disk_written_bytes_total") >= wanted,
                f"{key} is on disk",
            )


def settled_read(store, key: str) -> bytes | None:
    """A read has no answer while every holder is restarting, or has yet to disown its copy."""
    answers = []

    def is_answered() -> bool:
        with suppress(poolkv.Retry):
            answers.append(read(store, key))
        return bool(answers)

    wait_until(is_answered, f"a read of {key} is answered")
    return answers[0]


def count_hits(store, keys, version="") -> int:
    hits = 0
    for key in keys:
        value = settled_read(store, key)
        assert value is None or value == payload(key + version, SIZE), f"{key} is wrong"
        hits += value is not None
    return hits


def restart_all(cluster: Cluster, stop=Node.kill, meanwhile=lambda owner: None) -> None:
    for owner in cluster.owners:
        stop(owner)
    for owner in cluster.owners:
        meanwhile(owner)
        owner.restart()


def await_full_copies(cluster: Cluster) -> None:
    cluster.tool("wait")
    assert cluster.status()["under_replicated"] == 0


def with_shim(cluster: Cluster) -> DiskShim:
    shim = DiskShim(cluster.dir / "fault")
    for owner in cluster.owners:
        owner.restart(shim.command(owner.argv))
    await_states(cluster, "working")
    return shim


# ---- More room.


def test_values_beyond_memory_are_matched_and_read_on_every_host(start):
    cluster = start(owners=3)
    stores = cluster.connect_to_all()
    keys = MANY + keys_of("more", 200)
    put_on_disk(cluster, stores[0], keys)
    for store in stores:
        assert store.match(keys) == len(keys)
        assert count_hits(store, keys) == len(keys)
        views = store.restore(MANY[:BATCH], timeout=PATIENCE)
        assert [bytes(view) for view in views] == [payload(key, SIZE) for key in MANY[:BATCH]]
        for view in views:
            view.release()
    beyond_memory = len(keys) - len(stores) * POOL_MIB * MIB // SIZE
    assert total(cluster, "disk_hits_total") >= len(stores) * beyond_memory > 600
    assert total(cluster, "evictions_total") == 0


def test_a_full_disk_evicts_its_oldest_values_but_no_pin(start):
    cluster = start(disk="64MiB")
    store = cluster.connect(0)
    put_on_disk(cluster, store, FEW[:4], pin=True)
    put_on_disk(cluster, store, MANY)
    assert count_hits(store, MANY[-100:]) == 100
    assert count_hits(store, MANY) < len(MANY)
    assert count_hits(store, FEW[:4]) == 4


def test_the_write_limit_skips_values_and_refuses_no_put(start):
    cluster = start(flags=("--owner-flags", "--disk-write-limit 64KiB"))
    store = cluster.connect(0)
    for key in MANY:
        store.put(key, payload(key, SIZE), timeout=PATIENCE)
    assert total(cluster, "disk_skipped_bytes_total") > total(cluster, "disk_written_bytes_total")
    assert 0 < count_hits(store, MANY) < len(MANY)


@pytest.mark.parametrize("how", ["repair", "drain"])
@pytest.mark.parametrize("fault", [None, "slow"])
def test_copies_are_made_from_values_that_are_only_on_disk(start, how, fault):
    cluster = start(owners=3)
    shim = with_shim(cluster)
    put_on_disk(cluster, cluster.connect(0), MANY)
    shim.set(fault)
    gone, store = cluster.owners[0], cluster.connect(1)
    if how == "drain":
        cluster.tool("drain", gone.name)
        assert total(cluster, "disk_hits_total") > 0
    gone.kill()
    cluster.tool("remove", gone.name)
    await_full_copies(cluster)
    assert how == "drain" or total(cluster, "disk_hits_total") > 0
    shim.set(None)
    assert count_hits(store, MANY) == len(MANY)
    assert all(sorted(store.where(key).owners) == ["o1", "o2"] for key in MANY)


# ---- Restarts.


@pytest.mark.parametrize("stop", [Node.kill, Node.terminate])
def test_an_owner_that_restarts_takes_its_copies_back(start, stop):
    cluster = start()
    put_on_disk(cluster, cluster.connect(0), MANY)
    restarted, other = cluster.owners
    stop(restarted)
    restarted.restart()
    await_state(restarted, "working")
    await_full_copies(cluster)
    assert metric(restarted, "disk_reclaimed_copies_total") == len(MANY)
    other.kill()
    assert count_hits(cluster.connect(0), MANY) == len(MANY)


@pytest.mark.parametrize("stop", [Node.kill, Node.terminate])
def test_every_value_outlasts_a_restart_of_all_owners(start, stop):
    cluster = start(owners=3)
    store = cluster.connect(0)
    put_on_disk(cluster, store, FEW[:4], pin=True)
    put_on_disk(cluster, store, MANY)
    with cluster.following_events() as events:
        for _ in range(2):
            restart_all(cluster, stop)
            assert count_hits(store, FEW[:4] + MANY) == 4 + len(MANY)
        await_full_copies(cluster)
        assert "loss" not in {event["event"] for event in events()}
    assert store.where(FEW[0]).pinned


def test_a_planned_stop_writes_out_what_was_only_in_memory(start):
    cluster = start(flags=("--owner-flags", "--disk-write-limit 64KiB"))
    store = cluster.connect(0)
    for key in FEW:
        store.put(key, payload(key, SIZE), timeout=PATIENCE)
    assert total(cluster, "disk_copies") < len(FEW)
    for owner in cluster.owners:
        os.kill(owner.pid, signal.SIGTERM)
    restart_all(cluster, Node.exit_status)
    assert count_hits(store, FEW) == len(FEW)


@pytest.mark.parametrize("fault", ["slow", "full"])
def test_a_planned_stop_moves_values_away_only_if_the_disk_cannot_keep_them(start, fault):
    cluster = start(owners=3, flags=("--owner-flags", "--disk-write-limit 64KiB"))
    shim = with_shim(cluster)
    store, stopping = cluster.connect(0), cluster.owners[0]
    shim.set(fault)
    for key in FEW:
        store.put(key, payload(key, SIZE), timeout=PATIENCE)
    stopping.terminate()
    other = cluster.connect(1)
    kept = sum(stopping.name in other.where(key).owners for key in FEW)
    assert kept == (len(FEW) if fault == "slow" else 0)


@pytest.mark.parametrize("with_old_disks", [False, True])
def test_what_was_overwritten_or_deleted_never_comes_back(start, with_old_disks):
    cluster = start()
    store = cluster.connect(0)
    kept, overwritten, deleted = FEW, keys_of("overwritten", 20), keys_of("deleted", 20)
    put_on_disk(cluster, store, kept + overwritten + deleted)
    for owner in cluster.owners:
        shutil.copytree(folder_of(owner), cluster.dir / f"{owner.name}.old")
    put_on_disk(cluster, store, overwritten, version="new")
    for key in deleted:
        store.delete(key, timeout=PATIENCE)

    def roll_back(owner):
        if with_old_disks:
            shutil.rmtree(folder_of(owner))
            (cluster.dir / f"{owner.name}.old").rename(folder_of(owner))

    restart_all(cluster, meanwhile=roll_back)
    await_states(cluster, "working")
    for store in cluster.connect_to_all():
        assert count_hits(store, kept) == len(kept)
        assert count_hits(store, overwritten, "new") == (0 if with_old_disks else len(overwritten))
        assert count_hits(store, deleted) == 0


def test_what_was_reported_lost_never_comes_back(start):
    cluster = start()
    store = cluster.connect(0)
    put_on_disk(cluster, store, FEW)
    restart_all(cluster, meanwhile=lambda owner: folder_of(owner).rename(f"{folder_of(owner)}.old"))
    assert count_hits(store, FEW) == 0

    def put_back(owner):
        shutil.rmtree(folder_of(owner))
        Path(f"{folder_of(owner)}.old").rename(folder_of(owner))

    await_states(cluster, "working")
    restart_all(cluster, meanwhile=put_back)
    await_states(cluster, "working")
    assert count_hits(store, FEW) == 0
    assert total(cluster, "disk_copies") == 0


# ---- Bad disks.


def flip_bits(path: Path, first: int, step: int) -> None:
    with path.open("r+b", buffering=0) as file:
        for offset in range(first, path.stat().st_size, step):
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


HARMS = {
    "flipped values": lambda disk: flip_bits(disk / "poolkv.values", 0, 2 * MIB),
    "flipped rows": lambda disk: flip_bits(disk / "poolkv.index", 4096, 500),
    "short values": lambda disk: os.truncate(disk / "poolkv.values", 5 * MIB),
    "short index": lambda disk: os.truncate(disk / "poolkv.index", 5000),
}


@pytest.mark.parametrize("harm", HARMS)
def test_damaged_files_cost_only_the_values_that_they_hit(start, harm):
    cluster = start()
    store = cluster.connect(0)
    put_on_disk(cluster, store, FEW)
    restart_all(cluster, meanwhile=lambda owner: HARMS[harm](folder_of(owner)))
    assert 0 < count_hits(store, FEW) < len(FEW)
    assert (total(cluster, "disk_errors_total") > 0) == harm.endswith("values")
    put_on_disk(cluster, store, MANY)
    assert count_hits(store, MANY) == len(MANY)


def test_a_copy_that_rots_under_a_running_owner_is_made_again(start):
    cluster = start()
    store, rotten = cluster.connect(0), cluster.owners[0]
    keys = MANY[:120]
    put_on_disk(cluster, store, keys)
    flip_bits(folder_of(rotten) / "poolkv.values", 0, 2 * MIB)
    assert count_hits(store, keys) == len(keys)
    await_state(rotten, "failing")
    wait_until(lambda: "wrong bytes" in log_of(cluster, rotten), "it is logged")
    wait_until(lambda: metric(rotten, "disowned_copies_total") > 0, "a copy is disowned")
    wait_until(lambda: cluster.status()["under_replicated"] == 0, "it is repaired")


def test_another_owners_disk_is_left_alone(start):
    cluster = start()
    store = cluster.connect(0)
    put_on_disk(cluster, store, FEW)
    intruder, rightful = cluster.owners
    borrowing = intruder.argv_with("--disk", folder_of(rightful))
    intruder.restart(borrowing)
    await_state(intruder, "unusable")
    assert "another process is using it" in log_of(cluster, intruder)
    rightful.kill()
    intruder.restart(borrowing)
    await_state(intruder, "unusable")
    assert f"belongs to the owner '{rightful.name}'" in log_of(cluster, intruder)
    rightful.restart()
    assert count_hits(store, FEW) == len(FEW)


def test_an_owner_runs_without_a_disk_that_its_filesystem_has_no_room_for(start):
    cluster = start()
    owner = cluster.owners[0]
    owner.restart(owner.argv_with("--disk-size", "15TiB"))
    await_state(owner, "unusable")
    assert "lower --disk-size" in log_of(cluster, owner)
    put_on_disk(cluster, cluster.connect(0), FEW, copies=1)
    wait_until(lambda: "disk" in " ".join(cluster.status()["problems"]), "status tells of it")


@pytest.mark.parametrize(
    ("fault", "state"),
    [
        ("slow", "working"),
        ("hung", "stalled"),
        ("failing", "failing"),
        ("full", "failing"),
        ("flipping", "failing"),
        ("forgetful", "failing"),
    ],
)
def test_disks_that_misbehave_cost_only_hits(start, fault, state):
    cluster = start()
    shim = with_shim(cluster)
    store = cluster.connect(0)
    put_on_disk(cluster, store, FEW)
    shim.set(fault)
    for key in MANY:
        store.put(key, payload(key, SIZE), timeout=PATIENCE)
    assert count_hits(store, MANY[-4:]) == 4
    for key in FEW + MANY:
        with suppress(poolkv.Retry), store.get(key, timeout=0.2) or memoryview(b"") as view:
            assert bytes(view) in (b"", payload(key, SIZE)), f"{key} is wrong"
    await_state(cluster.owners[0], state)

    shim.set(None)
    count_hits(store, FEW + MANY)
    store.delete_many(FEW + MANY, timeout=PATIENCE)
    wait_until(lambda: total(cluster, "disk_copies") == 0, "the disks are empty")
    later = keys_of("later", 120)
    put_on_disk(cluster, store, later)
    assert count_hits(store, later) == len(later)


def test_a_hung_disk_holds_up_neither_a_stop_nor_a_start(start):
    cluster = start(owners=3)
    shim = with_shim(cluster)
    store, owner = cluster.connect(0), cluster.owners[0]
    shim.set("hung")
    for key in FEW:
        put_eventually(store, key, payload(key, SIZE))
    owner.terminate()
    assert "does not answer; stopping without it" in log_of(cluster, owner)
    owner.restart(shim.command(owner.argv))
    assert count_hits(store, FEW) == len(FEW)
    put_eventually(store, "new", b"value")


# ---- Setting it up.


def test_the_files_are_private(start):
    folder = folder_of(start().owners[0])
    modes = {path.name: stat.S_IMODE(path.stat().st_mode) for path in (folder, *folder.iterdir())}
    assert modes == {folder.name: 0o700, "poolkv.index": 0o600, "poolkv.values": 0o600}


@pytest.mark.parametrize(
    ("settings", "advice"),
    [
        ('disk = "/nowhere"', "needs a --disk-size"),
        ('disk = "/nowhere"\ndisk_size = 512', "such as 512GiB"),
        ('disk = "/nowhere"\ndisk_size = "16TiB"', "under 16TiB"),
        ('disk = "/nowhere"\ndisk_size = "1GiB"\ndisk_write_limit = 200', "such as 200MiB"),
        ('disk_size = "1GiB"', "need --disk"),
    ],
)
def test_settings_that_make_no_sense_are_refused(tmp_path, settings, advice):
    (tmp_path / "owner.toml").write_text(settings + "\n")
    flags = ["--name=x", "--masters=127.0.0.1:1", "--listen=127.0.0.1:0", "--http=127.0.0.1:0"]
    flags += ["--pool=32MiB", "--socket=/nowhere", f"--config={tmp_path}/owner.toml"]
    assert advice in complaint("poolkv-owner", *flags)


def test_a_replay_counts_hits_from_disk_and_goes_through_a_rolling_restart(tmp_path):
    flags = ["--workload", "chat", "--duration", 12, "--owners", 3, "--pool", "64MiB"]
    flags += ["--shrink", 4, "--disk", "256MiB", "--rolling-restart", 1.5]
    output_of("poolkv-bench", "replay", "--json", tmp_path / "report.json", *flags)
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["wrong_answers"] == 0
    assert report["disk_hit_share"] > 0
    assert report["disturbed_byte_hit_ratio"] > 0
    restarts = [(fault["what"], fault["node"], fault["error"]) for fault in report["faults"]]
    assert restarts == [("planned_restart", f"o{host}", "") for host in range(3)]
