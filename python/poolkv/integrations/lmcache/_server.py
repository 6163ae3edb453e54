"""What LMCache's own server decides of a chunk's bytes, such as their encoding.

Its keys have none of that, and it gives a backend only that backend's own parameters. So its
configurations are taken from the calls that are building the backend.
"""

from __future__ import annotations

import logging
import sys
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

_log = logging.getLogger("poolkv")


def server_facts() -> list[object]:
    """Only the adapter's own for LMCache's tools, which use it bare."""
    callers = _callers()
    own, outermost, storage, server = (
        callers[call][name] if call in callers else None for call, name in _BUILDERS.items()
    )
    if outermost is None:
        return [own and _fields_of(own)]
    if own is None or storage is None or server is None:
        raise ValueError(
            "poolkv cannot see how this LMCache server encodes its chunks: give the adapter to "
            "`lmcache server` at its start, as a `native_plugin` in --l2-adapter"
        )
    if server.p2p_config.enabled:
        raise ValueError(
            "poolkv cannot tell how the chunks were encoded that this LMCache server takes from "
            "its peers: turn P2P off, since poolkv shares chunks between hosts itself"
        )
    # An engine computes on from what another adapter has compressed, and stores that.
    encodings = (each.serde_config for each in storage.l2_adapter_config.adapters)
    others = [_plain(each) for each in encodings if each]
    return [_fields_of(own), _fields_of(server), _plain(outermost.serde_config), others]


def protect_chunks_in_transfer() -> None:
    """With `force`, LMCache would give their memory to others while we read or write it."""
    if building := _callers().get("StorageManager.__init__"):
        storage = building["self"]
        clear, delete = storage.clear, storage.delete_l1_keys
        storage.clear = lambda force=False: clear(_never(force))
        storage.delete_l1_keys = lambda keys, force=False: delete(keys, _never(force))


def _never(force: bool) -> bool:
    if force:
        _log.warning("with poolkv, `force` leaves the chunks that are in use")
    return False


def _callers() -> dict[str, dict[str, Any]]:
    """The variables of each builder that is among them."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    return {
        name: frame.f_locals for frame in frames if (name := frame.f_code.co_qualname) in _BUILDERS
    }


def _fields_of(config: Any) -> dict[str, object]:
    names = vars(config).keys() - NOT_IN_KEYS[type(config).__name__].split()
    return {name: _plain(getattr(config, name)) for name in names}


def _plain(value: Any) -> object:
    """By its fields, so that the order in which they were given does not count."""
    return getattr(value, "__dict__", value)
