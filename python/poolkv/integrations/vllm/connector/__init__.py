"""A V1 connector that moves blocks between the pool and vLLM's paged KV cache."""

from poolkv.integrations._versions import require_accepted

require_accepted("vllm")
