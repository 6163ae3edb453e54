"""A V1 connector that moves blocks between the pool and vLLM's paged KV cache. See docs/vllm.md."""

from poolkv.integrations.vllm_connector._connector import PoolKVConnector

__all__ = ["PoolKVConnector"]
