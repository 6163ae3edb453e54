"""Times a local hit from Python: find, lease, read a word, and release.

PYTHONPATH=tests .venv/bin/python bench/python/local_hit.py
"""

import random
import statistics
import time
from contextlib import closing

from harness import KIB, Cluster, payload

KEYS = 1000
GETS = 200_000


def main() -> None:
    values = {f"block/{index}": payload(index, 256 * KIB) for index in range(KEYS)}
    with closing(Cluster(owners=2, pool_mib=512)) as cluster:
        store = cluster.connect(0)
        for key, value in values.items():
            store.put(key, value)

        microseconds = []
        for key in random.choices(list(values), k=GETS):
            start = time.perf_counter_ns()
            with store.get(key) as view:
                head = memoryview(view)[:8].tobytes()
            microseconds.append((time.perf_counter_ns() - start) / 1000)
            assert head == values[key][:8]

    cuts = statistics.quantiles(microseconds, n=1000)
    print(f"p50 {cuts[499]:.2f} us, p99 {cuts[989]:.2f} us, p99.9 {cuts[998]:.2f} us")


if __name__ == "__main__":
    main()
