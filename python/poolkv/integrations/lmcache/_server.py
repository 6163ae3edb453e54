"""What LMCache's own server decides of a chunk's bytes, such as their encoding.

Its keys have none of that, and it gives a backend only that backend's own parameters. So its
configurations are taken from the calls that are building the backend.
"""

from __future__ import annotations

import traceback
from typing import Any

# A key covers every field of these configurations but for those listed.
NOT_IN_KEYS = {
    "MPServerConfig": """
        api_key_files grpc_server_mode grpc_server_workers host instance_id isolated_ipc
        kv_event_log_size kv_load_policy max_cpu_workers max_gpu_workers max_workers p2p_config
        port run_script_api_enabled script_allowed_imports session_ttl_seconds shm_name
        supported_transfer_mode transport worker_reap_timeout_seconds
        worker_registration_grace_seconds
    """,
    "NativePluginL2AdapterConfig": """
        adapter_params class_name eviction_config max_capacity_gb module_path persist_config shared
    """,
}
# By their qualified names: the calls that build a server's backend, and each one's configuration.
_BUILDERS = {
    "_create_native_plugin_l2_adapter": "config",
    "StorageManager._build_l2_adapter": "config",  # That of an adapter around ours, if any.
    "StorageManager.__init__": "config",
    "_start_cache_server": "mp_config",
}


def server_facts() -> list[object]:
    """Only the adapter's own for LMCache's tools, which use it bare."""
    configs = {
        name: frame.f_locals[_BUILDERS[name]]
        for frame, _ in traceback.walk_stack(None)
        if (name := frame.f_code.co_qualname) in _BUILDERS
    }
    own, outermost, storage, server = map(configs.get, _BUILDERS)
    if outermost is None:
        return [own and _fields_of(own)]
    if own is None or storage is None or server is None:
        raise ValueError(
            "poolkv cannot see how this LMCache server encodes its chunks: give the adapter to "
            "`lmcache server` at its start, as a `native_plugin` in --l2-adapter"
        )
    # An engine computes on from what another adapter has compressed, and stores that.
    encodings = (each.serde_config for each in storage.l2_adapter_config.adapters)
    others = [_plain(each) for each in encodings if each]
    return [_fields_of(own), _fields_of(server), _plain(outermost.serde_config), others]


def _fields_of(config: Any) -> dict[str, object]:
    names = vars(config).keys() - NOT_IN_KEYS[type(config).__name__].split()
    return {name: _plain(getattr(config, name)) for name in names}


def _plain(value: Any) -> object:
    """By its fields, so that the order in which they were given does not count."""
    return getattr(value, "__dict__", value)
