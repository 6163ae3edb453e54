"""Gives a worker of the replay Mooncake's client, which its wheel has only as a Python module.

It runs in an interpreter inside the worker, and fills in the `Bridge` of mooncake_session.cc.
Python sees only keys and addresses: one call for a batch, and no value's bytes.
"""

import ctypes
from ctypes import CFUNCTYPE, POINTER, c_char_p, c_int, c_int64, c_size_t

from mooncake.store import MooncakeDistributedStore, ReplicateConfig

EXISTS, GET, PUT_IF_ABSENT, PUT, PINNED_PUT, REMOVE = range(6)

Register = CFUNCTYPE(c_int, c_size_t, c_size_t)
Call = CFUNCTYPE(None, c_int, c_char_p, POINTER(c_size_t), POINTER(c_size_t), POINTER(c_int64))


class Bridge(ctypes.Structure):
    _fields_ = (("register_buffer", Register), ("call", Call))


def connect(address, master, replicas):
    # Each client draws its ports at random, and among hundreds some collide.
    for _ in range(5):
        store = MooncakeDistributedStore()
        if store.setup("127.0.0.1", "P2PHANDSHAKE", 0, 16 << 20, "tcp", "", master) == 0:
            break
    else:
        raise ConnectionError(f"Mooncake's master at {master} does not answer")

    plain, pinned = ReplicateConfig(), ReplicateConfig()
    plain.replica_num = pinned.replica_num = replicas
    pinned.with_hard_pin = True

    def call(operation, joined_keys, addresses, sizes, results):
        keys = joined_keys.decode().split()
        batch = keys, addresses[: len(keys)], sizes[: len(keys)]
        if operation == EXISTS:
            answers = store.batch_is_exist(keys)
        elif operation == GET:
            answers = store.batch_get_into(*batch)
        elif operation == PUT_IF_ABSENT:
            answers = store.batch_put_from(*batch, plain)
        elif operation == REMOVE:
            answers = store.batch_remove(keys, force=True)
        else:
            answers = store.batch_upsert_from(*batch, pinned if operation == PINNED_PUT else plain)
        for index, answer in enumerate(answers):
            results[index] = answer

    bridge = Bridge.from_address(address)
    bridge.register_buffer = Register(store.register_buffer)
    bridge.call = Call(call)
    return bridge
