"""The `kv_connector_module_path` of the connector for vLLM."""

from poolkv.integrations.vllm.connector._connector import PoolKVConnector

__all__ = ["PoolKVConnector"]
