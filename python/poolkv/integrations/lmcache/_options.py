"""The options of LMCache's connector for vLLM. One that is not known to be harmless is refused."""

from __future__ import annotations

from typing import Any

from poolkv.integrations.vllm.connector._refusals import require

_PREFIX = "lmcache.mp."
HARMLESS = (
    # Where its server is, and how long to wait for it.
    "autostart",
    "autostart.server_args",
    "autostart.wait_timeout",
    "heartbeat_interval",
    "host",
    "mq_timeout",
    "nonblocking_lookup_status",
    "port",
    "server_urls",
    # How pages get there. The kind of copier that results is in the key.
    "isolated_ipc",
    "mp_transfer_mode",
    "use_vmm_api",
    # Which chunks are stored, and what its events call them.
    "hash_algorithm",
    "save_decode_cache",
    # Only `lazy_offload` reads these.
    "lazy_offload_policy",
    "lazy_offload_select_count",
    "lazy_offload_threshold",
)
# LMCache's own switches, which are off by default. What they gain was not measured. Never turn them
# on with poolkv, for the reasons here. See journal/bugs/23-lmcache-keys.md.
REFUSED = {
    "eager_prefetch": "looks a request up before its adapter has been read",
    "lazy_offload": "stores chunks without a check of the weights",
    "transfer_intermediate_tensors": "stores tensors without a check of the weights",
}


def check_options(options: dict[str, Any]) -> None:
    known = {_PREFIX + each for each in (*HARMLESS, *REFUSED)}
    for name in options:
        require(name in known, f"it does not know what {name} does to LMCache's chunks")
    for name, reason in REFUSED.items():
        require(not options.get(_PREFIX + name), f"{_PREFIX}{name} {reason}")
    urls = options.get(f"{_PREFIX}server_urls") or []
    servers = [url for url in (urls.split(",") if isinstance(urls, str) else urls) if url.strip()]
    require(
        len(servers) <= 1,
        f"LMCache numbers a rank within its own server, so with several in {_PREFIX}server_urls "
        "ranks would load each other's chunks; give it one, or use PoolKVConnector",
    )
