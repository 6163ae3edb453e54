"""What a tenant within its quota keeps of its hits and saves, beside one that floods and pins.

PYTHONPATH=tests .venv/bin/python bench/python/tenants.py

The calm tenant restores documents of uneven popularity, and saves what it misses. New documents
keep coming. It is run alone, beside the flood without quotas, and beside the flood with them.
"""

import argparse
import itertools
import random
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing

import poolkv
from harness import KIB, MIB, Cluster, payload

BLOCK = 256 * KIB
CHAIN = 16
REQUESTS_A_SECOND = 20


def converse(sockets: list[str], documents: int, seconds: int) -> Counter[str]:
    stores = [poolkv.connect(socket, namespace="calm") for socket in sockets]
    body = payload("calm", BLOCK)
    draw, counts = random.Random(1), Counter[str]()
    requests, began = seconds * REQUESTS_A_SECOND, time.monotonic()
    for request in range(requests):
        if time.monotonic() > began + 2 * seconds:
            break  # Its calls wait for room that never comes.
        time.sleep(max(0, began + request / REQUESTS_A_SECOND - time.monotonic()))
        known = documents * (1 + request / requests) / 2
        document, store = int(known * draw.random() ** 2), draw.choice(stores)
        keys = [f"{document}/{index}" for index in range(CHAIN)]
        blocks = [key.encode() + body[len(key) :] for key in keys]
        found = [bytes(view) for view in store.restore(keys)]
        assert found == blocks[: len(found)]
        counts["hits"] += len(found)
        if len(found) < CHAIN:
            errors = store.save(keys[len(found) :], blocks[len(found) :])
            counts.update("refused" if error else "saved" for error in errors)
    return counts


def flood(socket: str, number: int, pins: bool, seconds: int) -> Counter[str]:
    blocks, counts = [payload(number, BLOCK)] * CHAIN, Counter[str]()
    end = time.monotonic() + seconds
    with poolkv.connect(socket, namespace="flood") as store:
        for chain in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
            keys = [f"{number}/{chain}/{index}" for index in range(CHAIN)]
            errors = store.put_many(keys, blocks, pin=True) if pins else store.save(keys, blocks)
            counts["pinned" if pins else "flooded"] += errors.count(None) * BLOCK
    return counts


def run(options: argparse.Namespace, flooders: int, has_quotas: bool) -> Counter[str]:
    capacity = options.owners * options.pool_mib * MIB // 2
    with (
        closing(Cluster(owners=options.owners, pool_mib=options.pool_mib)) as fleet,
        ProcessPoolExecutor(flooders + 1) as workers,
    ):
        if has_quotas:
            fleet.tool("namespace", "set", "calm", "--quota", capacity // 2)
            fleet.tool("namespace", "set", "flood", "--quota", capacity // 4)
            fleet.tool("namespace", "set", "flood", "--pin-quota", capacity // 8)
        sockets = [owner.socket for owner in fleet.owners[: options.hosts]]
        jobs = [
            workers.submit(flood, sockets[n % len(sockets)], n, n % 3 == 0, options.seconds)
            for n in range(flooders)
        ]
        documents = int(0.45 * capacity) // (CHAIN * BLOCK)
        jobs.append(workers.submit(converse, sockets, documents, options.seconds))
        return sum((job.result() for job in jobs), Counter[str]())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--owners", type=int, default=4)
    parser.add_argument("--hosts", type=int, default=4, help="on so many of them both tenants run")
    parser.add_argument("--pool-mib", type=int, default=256)
    parser.add_argument("--flooders", type=int, default=12, help="processes; a third of them pin")
    parser.add_argument("--seconds", type=int, default=15)
    options = parser.parse_args()
    runs = {
        "alone": run(options, 0, False),
        "no quotas": run(options, options.flooders, False),
        "quotas": run(options, options.flooders, True),
    }
    for name, counts in runs.items():
        print(
            f"{name}: {counts['hits'] / runs['alone']['hits']:.1%} of the hits, "
            f"{counts['refused']} of {counts['refused'] + counts['saved']} blocks refused; "
            f"flood {counts['flooded'] // MIB} MiB, pins {counts['pinned'] / MIB} MiB"
        )


if __name__ == "__main__":
    main()
