"""What `kv_connector_extra_config` takes. The plugin checks it before the weights load."""

from __future__ import annotations

from dataclasses import dataclass, fields
from typing import Any

from poolkv.integrations._cache import CacheSettings
from poolkv.integrations.vllm.connector._refusals import require


@dataclass
class Settings(CacheSettings):
    threads: int = 8
    chunk_tokens: int | None = None
    # Lets the next server find all that a request computed here. Off, since it delays each answer
    # by a check of the weights and a save. Turn it on in a prefill server whose proxy does not ask
    # for that with `do_remote_decode`. See journal/vllm-waits.md.
    wait_for_saves: bool = False

    def __post_init__(self) -> None:
        super().__post_init__()
        _require_count("threads", self.threads)
        if self.chunk_tokens is not None:
            _require_count("chunk_tokens", self.chunk_tokens)
        waits = self.wait_for_saves
        require(type(waits) is bool, f"wait_for_saves must be true or false, not {waits!r}")

    def of_cache(self) -> dict[str, Any]:
        return {each.name: getattr(self, each.name) for each in fields(CacheSettings)}


def check_settings(transfer: dict[str, Any]) -> None:
    """Ours among those of `--kv-transfer-config`, where they may be inside a MultiConnector's."""
    given = transfer.get("kv_connector_extra_config") or {}
    if transfer.get("kv_connector") == "PoolKVConnector":
        Settings(**given)
    for inner in given.get("connectors", ()):
        check_settings(inner)


def _require_count(name: str, value: object) -> None:
    require(type(value) is int and value > 0, f"{name} must be an integer above 0, not {value!r}")
