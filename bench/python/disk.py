"""Disks in $TMPDIR: restores beside fio, a restart with many copies, and one of all owners."""

import argparse
import json
import os
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import poolkv
from harness import KIB, MIB, PATIENCE, Cluster, Node, metric, payload, read, wait_until

PREFIX_BYTES = 128 * MIB
PREFIXES = 8  # For each reader.
SMALL_VALUES_AT_ONCE = 5000


def await_copies(owner: Node, count: int, patience: float = PATIENCE) -> None:
    wait_until(lambda: metric(owner, "disk_copies") >= count, "the disk has them all", patience)


def fio_rate(path: str, size: int) -> float:
    """The best of a few ways, in bytes a second."""
    rates = []
    for block, depth in (("256k", 32), ("1M", 8), ("1M", 32)):
        command = ["fio", "--name=read", "--readonly", "--rw=read", "--direct=1"]
        command += ["--ioengine=libaio", f"--bs={block}", f"--iodepth={depth}"]
        command += [f"--filename={path}", f"--size={size}", "--output-format=json"]
        rates.append(json.loads(subprocess.check_output(command))["jobs"][0]["read"]["bw_bytes"])
    return max(rates)


def restore_rate(store: poolkv.Client, prefixes: list[dict[str, bytes]]) -> float:
    seconds = 0.0
    for prefix in prefixes:
        began = time.perf_counter()
        views = store.restore(prefix)
        seconds += time.perf_counter() - began
        for view, block in zip(views, prefix.values(), strict=True):
            with view:
                assert bytes(view) == block
    return len(prefixes) * PREFIX_BYTES / seconds


def measure_restores(block_bytes: int) -> None:
    shape = {"owners": 2, "replicas": 1, "pool_mib": 2048, "flags": ("--disk", "3GiB")}
    with closing(Cluster(**shape)) as cluster:
        holder, other = cluster.owners
        other.terminate()  # So that every copy goes to one disk.
        store = cluster.connect(0)
        blocks = PREFIX_BYTES // block_bytes
        prefixes = []
        for number in range(2 * PREFIXES):
            prefix = {f"{number}/{index}": os.urandom(block_bytes) for index in range(blocks)}
            assert not any(store.save(prefix, prefix.values(), timeout=PATIENCE))
            prefixes.append(prefix)
            await_copies(holder, len(prefixes) * blocks)
        for owner in cluster.owners:
            owner.restart()
        cluster.tool("wait", other.name)
        wait_until(holder.is_ready, "the holder is ready")
        await_copies(holder, len(prefixes) * blocks)

        values = f"{cluster.dir}/{holder.name}/poolkv.values"
        fio = [fio_rate(values, PREFIXES * PREFIX_BYTES)]
        own = restore_rate(store, prefixes[:PREFIXES])
        peer = restore_rate(cluster.connect(1), prefixes[PREFIXES:])
        fio.append(fio_rate(values, PREFIXES * PREFIX_BYTES))
        assert metric(holder, "disk_hits_total") == len(prefixes) * blocks
        rate = statistics.mean(fio)
        print(
            f"Blocks of {block_bytes // KIB} KiB: fio {rate / 1e9:.2f} GB/s; restores at "
            f"{own / rate:.2f} of that on the disk's host, and {peer / rate:.2f} on another"
        )


def small_values(first: int) -> dict[str, bytes]:
    numbers = range(first, first + SMALL_VALUES_AT_ONCE)
    return {f"{number}": number.to_bytes(8) * 100 for number in numbers}


def measure_restart(copies: int) -> None:
    shape = {"owners": 1, "replicas": 1, "pool_mib": 1024, "flags": ("--disk", copies * 5 * KIB)}
    with closing(Cluster(**shape)) as cluster:
        (owner,), store = cluster.owners, cluster.connect(0)
        batches = range(0, copies, SMALL_VALUES_AT_ONCE)
        for first in batches:
            values = small_values(first)
            assert not any(store.put_many(values, values.values(), timeout=PATIENCE))
            await_copies(owner, first + len(values))
        owner.kill()
        began = time.perf_counter()
        owner.restart()

        def is_served(key: str) -> bool:
            with suppress(poolkv.Retry):
                return store.get(key, timeout=0.1) is not None
            return False

        store.put("new", b"value", timeout=PATIENCE)
        assert is_served("new")
        serves = time.perf_counter() - began
        wait_until(lambda: is_served(f"{copies // 2}"), "an old value is read")
        reads_old = time.perf_counter() - began
        await_copies(owner, copies, patience=3600)
        reclaimed = time.perf_counter() - began
        for first in batches:
            values = small_values(first)
            views = store.get_many(values, timeout=PATIENCE)
            for view, value in zip(views, values.values(), strict=True):
                with view:
                    assert bytes(view) == value
        print(
            f"With {copies} copies, an owner served after {serves:.2f} s, read one of them after "
            f"{reads_old:.2f} s, and had them all back after {reclaimed:.1f} s"
        )


def measure_restart_of_all(values: int) -> None:
    """The owners are stopped right after the last save, so some copies are only in memory."""
    shape = {"owners": 8, "replicas": 2, "pool_mib": 128, "flags": ("--disk", "1GiB")}
    with closing(Cluster(**shape)) as cluster, ThreadPoolExecutor(shape["owners"]) as threads:
        stores = cluster.connect_to_all()

        def value_of(number: int) -> bytes:
            return payload(number, 16 * KIB + number * 7919 % (96 * KIB))

        def save_from(host: int) -> None:
            for number in range(host, values, len(stores)):
                stores[host].put(f"{number}", value_of(number), timeout=PATIENCE)

        def count_read_by(host: int) -> int:
            found = 0
            for number in range((host + 3) % len(stores), values, len(stores)):
                if (value := read(stores[host], f"{number}")) is not None:
                    assert value == value_of(number)
                    found += 1
            return found

        list(threads.map(save_from, range(len(stores))))
        list(threads.map(Node.terminate, cluster.owners))
        began = time.perf_counter()
        for owner in cluster.owners:
            owner.restart()
        found = sum(threads.map(count_read_by, range(len(stores))))
        print(
            f"After a restart of all owners, {found} of {values} values were read again, "
            f"all of them right, within {time.perf_counter() - began:.1f} s"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--block-kib", type=int, nargs="*", default=[256, 1024, 8192])
    parser.add_argument("--copies", type=int, default=1_000_000, help="0 leaves the restart out")
    parser.add_argument("--values", type=int, default=50_000, help="for the restart of all, or 0")
    options = parser.parse_args()
    for kib in options.block_kib:
        measure_restores(kib * KIB)
    if options.copies:
        measure_restart(options.copies)
    if options.values:
        measure_restart_of_all(options.values)


if __name__ == "__main__":
    main()
