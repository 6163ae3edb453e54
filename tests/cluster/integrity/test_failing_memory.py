"""Bug 27: no view shows bytes that have changed, or that the hardware has reported as bad.

No real memory is harmed. EDAC's folder is a mock, and each fault is given to one owner's process.
"""

import asyncio
import os
import signal
import sys
from mmap import MADV_REMOVE, mmap
from pathlib import Path

import pytest

import poolkv
from harness import (
    MIB,
    PATIENCE,
    Node,
    complaint,
    metric,
    payload,
    pool_files,
    put_eventually,
    read,
    spoil,
    wait_until,
)
from known_bugs import known_bug, promise

VALUES = {"first": payload(1, 100), "large": payload(2, 3 * MIB + 1), "last": payload(3, 8)}
KEYS = list(VALUES)
HALF_OF_MEMORY_MIB = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE") // MIB // 2 + 1


def mock_edac(folder: Path, modes: list[str], errors: int = 0) -> Path:
    """Each mode is that of a controller with half of this host's memory."""
    for number, mode in enumerate(modes):
        module = folder / f"mc{number}" / ("rank0" if number else "dimm0")
        module.mkdir(parents=True, exist_ok=True)
        (module / "dimm_edac_mode").write_text(f"{mode}\n")
        (module / "size").write_text(f"{HALF_OF_MEMORY_MIB}\n")
        (module.parent / "ue_count").write_text(f"{errors * number}\n")
    return folder


@pytest.fixture
def start(start_cluster):
    """Two owners that both hold the values, and do not scrub."""

    def start(trust: str, flags: str = "") -> tuple[Node, poolkv.Client]:
        given = ("--shards", 2, "--trust-memory", trust, f"--owner-flags=--scrub-rate 0 {flags}")
        cluster = start_cluster(masters=1, owners=2, pool_mib=32, flags=given)
        store = cluster.connect(0)
        for key, value in VALUES.items():
            put_eventually(store, key, value)
        return cluster.owners[0], store

    return start


def from_a_queue(store):
    async def get():
        with store.queue() as queue:
            return [await queue.get(key, PATIENCE) for key in KEYS]

    return asyncio.run(get())


def from_a_queues_stream(store):
    async def restore():
        with store.queue() as queue:
            return [view async for view in queue.restore_stream(KEYS, PATIENCE)]

    return asyncio.run(restore())


READS = {
    "get": lambda store: [store.get(key, PATIENCE) for key in KEYS],
    "get_many": lambda store: store.get_many(KEYS, PATIENCE),
    "restore": lambda store: store.restore(KEYS, PATIENCE),
    "stream": lambda store: store.restore_stream(KEYS, PATIENCE),
    "queue": from_a_queue,
    "queue's stream": from_a_queues_stream,
}


@pytest.mark.parametrize("call", READS)
def test_a_bad_copy_is_reported_and_fetched_anew_within_the_call(start, call):
    owner, store = start("no")
    for key in KEYS[1:]:
        spoil(owner, store, key)
    assert list(map(bytes, READS[call](store))) == list(VALUES.values())
    assert metric(owner, "damaged_copies_total") == 2


def test_verifying_counts_against_the_timeout_of_a_batch(start):
    _, store = start("no")
    keys = ["large"] * 3
    assert len(store.restore(keys, timeout=0)) == 1
    assert isinstance(store.get_many(keys, timeout=0)[-1], poolkv.Retry)
    assert len(list(store.restore_stream(keys, timeout=0))) == 3


@pytest.mark.parametrize(
    ("trust", "modes", "errors", "is_trusted"),
    [
        ("auto", ["SECDED", "S4ECD4ED"], 0, True),
        ("auto", ["SECDED", "SECDED"], 1, False),
        ("auto", ["SECDED", "SECDED", "EC"], 0, False),
        ("auto", ["SECDED"], 0, False),
        ("auto", [], 0, False),
        ("no", ["SECDED", "SECDED"], 0, False),
        ("yes", [], 0, True),
    ],
)
def test_views_go_unread_only_where_all_memory_corrects_errors(
    start, tmp_path, trust, modes, errors, is_trusted
):
    owner, store = start(trust, f"--edac-dir {mock_edac(tmp_path / 'mc', modes, errors)}")
    spoil(owner, store, "last")
    assert metric(owner, "trusts_memory") == is_trusted
    assert read(store, "last") == (b"spoiled!" if is_trusted else VALUES["last"])


def test_another_word_for_the_trust_is_refused(tmp_path):
    flags = ("--socket", tmp_path / "socket", "--pool", "1MiB", "--trust-memory", "true")
    assert "auto|yes|no" in complaint(
        "poolkv-owner", "--name", "o", "--masters", "127.0.0.1:1", *flags
    )


@pytest.mark.parametrize("trust", ["auto", "yes"])
@pytest.mark.parametrize("sign", ["uncorrected error", "dropped pages", "damaged copy"])
def test_the_first_sign_of_failing_memory_ends_the_trust(start, tmp_path, trust, sign):
    modes = ["SECDED", "SECDED"]
    owner, store = start(trust, f"--edac-dir {mock_edac(tmp_path, modes)}")
    assert metric(owner, "trusts_memory") == 1
    for key in KEYS:
        spoil(owner, store, key)
    if sign == "uncorrected error":
        mock_edac(tmp_path, modes, errors=1)
    elif sign == "dropped pages":
        (path,) = pool_files(owner)
        with path.open("r+b") as file, mmap(file.fileno(), 0) as pool:
            pool.madvise(MADV_REMOVE)
    else:
        assert isinstance(store.get_many_into(["last"], [bytearray(8)])[0], poolkv.Retry)
    wait_until(lambda: metric(owner, "trusts_memory") == 0, "the trust has ended")
    assert {key: read(store, key) for key in KEYS} == VALUES


@known_bug(27)
def test_no_view_shows_a_stray_write_on_a_host_with_ecc(start, tmp_path):
    """Such a host trusts its memory by default, but ECC does not see the write."""
    owner, store = start("auto", f"--edac-dir {mock_edac(tmp_path, ['SECDED', 'SECDED'])}")
    spoil(owner, store, "first")
    shown = read(store, "first")
    with promise():
        assert shown == VALUES["first"]


# Runs a program whose every sendfile fails with EIO, as that of a poisoned page does.
WITH_FAILING_SENDFILE = """
import ctypes, errno, os, platform, struct, sys
LOAD_NUMBER, IF_EQUAL, RETURN, FAIL, ALLOW = 0x20, 0x15, 0x06, 0x50000, 0x7FFF0000
NO_NEW_PRIVILEGES, SET_SECCOMP, FILTER = 38, 22, 2
sendfile = {"x86_64": 40, "aarch64": 71}[platform.machine()]
steps = [(LOAD_NUMBER, 0, 0, 0), (IF_EQUAL, 0, 1, sendfile)]
steps += [(RETURN, 0, 0, FAIL | errno.EIO), (RETURN, 0, 0, ALLOW)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
prctl = ctypes.CDLL(None).prctl
assert prctl(NO_NEW_PRIVILEGES, 1, 0, 0, 0) == 0
assert prctl(SET_SECCOMP, FILTER, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0
os.execv(sys.argv[1], sys.argv[1:])
"""


@pytest.mark.parametrize("links", ["plain", "sealed"])
def test_an_owner_that_cannot_send_from_a_page_reads_it_itself(start_cluster, links):
    """That would raise SIGBUS if the page were poisoned. This one is good, and so is sent."""
    cluster = start_cluster(masters=1, owners=2, pool_mib=32, links=links)
    owner = cluster.owners[0]
    owner.restart([sys.executable, "-c", WITH_FAILING_SENDFILE, *owner.argv])
    if links == "sealed":  # Only chunks in the spool go by sendfile, and it begins empty.
        put_eventually(cluster.connect(0), "earlier", VALUES["large"])
        wait_until(lambda: metric(owner, "spool_bytes", "transfer") > 0, "the spool has grown")
    put_eventually(cluster.connect(0), "large", VALUES["large"])
    assert read(cluster.connect(1), "large") == VALUES["large"]


def test_an_owner_hears_of_a_poisoned_page_at_once_and_gives_its_pool_up(start):
    owner, store = start("yes")
    owner.restart()  # So that its status and its log are known.
    wait_until(owner.is_ready, "it has its copies again")
    flags = int(Path(f"/proc/{owner.pid}/stat").read_text().rpartition(")")[2].split()[6])
    assert flags & 0x08000000, "it has not asked for PR_MCE_KILL_EARLY"
    spoil(owner, store, "large")

    os.kill(owner.pid, signal.SIGBUS)

    assert owner.exit_status() == 1
    assert "memory has most likely failed" in owner.log()
    owner.restart()
    wait_until(owner.is_ready, "it is back")
    assert read(store, "large") == VALUES["large"]
