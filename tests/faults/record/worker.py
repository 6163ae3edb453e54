"""One worker process: several threads on one client, which lasts through its owner's restarts."""

import json
import math
import os
import signal
import threading
import time
import traceback
from pathlib import Path

from faults.record import workloads
from faults.record.every_call import EveryCall, Resizer
from faults.record.store import RecordedStore

HEARTBEAT = 0.1
CPP_WORKLOAD = "every-cpp-call"
WORKLOADS = {
    "mixed": workloads.Mixed,
    "roomy": workloads.Roomy,
    "roomy-hasty": workloads.RoomyHasty,
    "hasty": workloads.Hasty,
    "watcher": workloads.Watcher,
    "overwriter": workloads.Overwriter,
    "refill": workloads.Refill,
    "flood": workloads.Flood,
    "contested": workloads.Contested,
    "large": workloads.Large,
    "engine": workloads.Engine,
    "restorer": workloads.Restorer,
    "shelver": workloads.Shelver,
    "tenant": workloads.Tenant,
    "clearer": workloads.Clearer,
    "tile-reader": workloads.TileReader,
    "streamer": workloads.Streamer,
    "prefix-reader": workloads.PrefixReader,
    "prefix-writer": workloads.PrefixWriter,
    "resizer": Resizer,
    "every-call": EveryCall,
}


def work(
    store: RecordedStore, workload: str, threads: int, pause: float, seed: str, seconds: float
):
    """Runs for `seconds`, or until SIGTERM."""
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())

    def run(index: int):
        try:
            load = WORKLOADS[workload](store, f"{seed}/{index}")
            while not stop.wait(load.random.expovariate(1 / pause)):
                load.step()
            load.release(math.inf)
        except Exception:
            store.log.write("violation", promise="errors", text=traceback.format_exc())
            os._exit(1)

    running = [threading.Thread(target=run, args=[index]) for index in range(threads)]
    deadline = time.monotonic() + seconds
    # A call cannot keep its timeout while its process is stopped, so such times are written down.
    awake = store.log.clock.earliest()
    for thread in running:
        thread.start()
    store.log.write("started", threads=threads)
    while any(thread.is_alive() for thread in running):
        time.sleep(HEARTBEAT)
        asleep, awake = awake, store.log.clock.earliest()
        if awake - asleep > 3 * HEARTBEAT * 1e9:
            store.log.write("stalled", since=asleep)
        if time.monotonic() > deadline:
            stop.set()


def become_cpp_worker(build: Path, **plan):
    """It writes the same lines as the Python workers, on the same keys."""
    families = {"raced": workloads.RACED, "bulky": workloads.BULKY, "wide": workloads.WIDE}
    families["fickle"] = workloads.TENANTS["fickle"]
    program = build / "test-bin" / "recording-worker"
    os.execv(program, [program, json.dumps({**plan, **families, "largest": workloads.LARGEST})])
