"""The `kv_connector_module_path` of the connector that goes through LMCache."""

from poolkv.integrations.lmcache._connector import NamedLMCacheConnector

__all__ = ["NamedLMCacheConnector"]
