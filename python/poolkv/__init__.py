"""The client of poolkv. A worker reads the pool of its host's owner in place, and copies into it.

    with poolkv.connect("/run/poolkv/owner.sock") as store:
        store.put("key", b"value")
        with store.get("key") as view:
            print(bytes(view))

A key is 1 to 1,024 bytes, or a str. A value is anything contiguous with the buffer protocol or
DLPack, or a list of such pieces. Timeouts are in seconds. Batches give a result for each key, in
which an Error is returned and not raised.
"""

from poolkv._core import (
    Client,
    Copy,
    Limits,
    Pending,
    Placement,
    Queue,
    Slot,
    Stream,
    View,
    __version__,
    connect,
    tag_index,
)
from poolkv.errors import Error, InvalidArgument, OutcomeUnknown, Refused, Retry, SystemFailure

__all__ = [
    "Client",
    "Copy",
    "Error",
    "InvalidArgument",
    "Limits",
    "OutcomeUnknown",
    "Pending",
    "Placement",
    "Queue",
    "Refused",
    "Retry",
    "Slot",
    "Stream",
    "SystemFailure",
    "View",
    "__version__",
    "connect",
    "tag_index",
]
