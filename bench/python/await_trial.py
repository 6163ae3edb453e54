import asyncio, time, os
from contextlib import closing
import numpy as np
import poolkv._asyncio as A
from awaited_restore import *
async def go(store, keys):
    buffers = buffers_for(keys[:1], 256 * KIB)
    waits = [[] for _ in range(6)]
    with store.queue() as queue:
        for i, key in enumerate(keys):
            await asyncio.sleep(0); time.sleep(PAUSE)
            k = i % 6; A.TRIAL = 7 if k == 2 else k
            if k == 5:
                t = time.monotonic(); c = store.restore_copies([key]); waits[5].append(time.monotonic() - t); del c
            else:
                waits[k].append(time_blocking(store, [key], buffers) if k == 4 else await time_awaited(queue, [key]))
    print("await, deferred, both without yield, both, into, copies:", [round(np.median(w) * 1e6) for w in waits])
with closing(Cluster(masters=1, owners=3, pool_mib=1024)) as cluster:
    cluster.owners[0].kill()
    keys = stock([cluster.connect(1), cluster.connect(2)], 1200, 256 * KIB)
    cluster.owners[0].restart(); cluster.tool("wait")
    asyncio.run(go(cluster.connect(0), keys))
