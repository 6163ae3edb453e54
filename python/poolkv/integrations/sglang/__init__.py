"""For SGLang: a HiCache storage, and the plugin that watches the weights."""

from typing import Any


def __getattr__(name: str) -> Any:
    """Every server imports this package for its plugin, and most have no use for the storage."""
    if name != "PoolKVStorage":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from poolkv.integrations.sglang.storage import PoolKVStorage

    return PoolKVStorage
