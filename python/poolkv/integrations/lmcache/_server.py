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


def server_facts() -> dict[str, object]:
    """Empty if LMCache is not the caller."""
    facts: dict[str, object] = {}
    for frame, _ in traceback.walk_stack(None):
        if not frame.f_globals.get("__name__", "").startswith("lmcache."):
            continue
        for config in frame.f_locals.values():
            kind = type(config).__name__
            if kind in NOT_IN_KEYS:
                names = vars(config).keys() - NOT_IN_KEYS[kind].split()
                facts[kind] = {name: _plain(getattr(config, name)) for name in names}
            elif kind == "StorageManagerConfig":
                # An engine computes on from what another adapter has compressed, and stores that.
                encodings = (each.serde_config for each in config.l2_adapter_config.adapters)
                facts["encodings"] = [_plain(each) for each in encodings if each]
    return facts


def _plain(value: Any) -> object:
    """By its fields, so that the order in which they were given does not count."""
    return getattr(value, "__dict__", value)
