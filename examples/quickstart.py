"""Saves a chain of blocks through one owner, and restores it through another.

build/bin/poolkv up --dir /tmp/demo --detach
.venv/bin/python examples/quickstart.py /tmp/demo/o0.sock /tmp/demo/o1.sock
"""

import sys
import uuid

import numpy as np

import poolkv

writer_socket, reader_socket = sys.argv[1:]
prompt = uuid.uuid4()
names = [f"{prompt}/{index}" for index in range(5)]
blocks = np.random.default_rng().random((4, 256 * 1024), dtype=np.float32)

with poolkv.connect(writer_socket) as store:
    for error in store.save(store.chain_keys(names[:4]), blocks):
        if error:
            raise error

with poolkv.connect(reader_socket) as store:
    keys = store.chain_keys(names)
    views = store.restore(keys)
    # These arrays are the pool's own memory.
    restored = [np.frombuffer(view, np.float32) for view in views]
    intact = all(map(np.array_equal, restored, blocks))
    print(f"restored {len(views)} of {len(keys)} blocks, {'intact' if intact else 'DAMAGED'}")
