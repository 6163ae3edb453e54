"""For vLLM: a connector, an offloading tier, and the plugin that watches the weights."""

from typing import Any


def __getattr__(name: str) -> Any:
    """Every server imports this package for its plugin, and most have no use for the tier."""
    if name != "PoolKVTier":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from poolkv.integrations.vllm.tier import PoolKVTier

    return PoolKVTier
