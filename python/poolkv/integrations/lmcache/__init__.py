"""For LMCache: a backend for its server, and a connector that names what vLLM stores there."""

from poolkv.integrations.lmcache.backend import PoolKVConnector

__all__ = ["PoolKVConnector"]
