"""A V1 connector that moves blocks between the pool and vLLM's paged KV cache.

See docs/using/vllm.md.
"""

from poolkv.integrations._versions import require_known_version

require_known_version("vllm")
# ruff: noqa: E402

from poolkv.integrations.vllm_connector._connector import PoolKVConnector

__all__ = ["PoolKVConnector"]
