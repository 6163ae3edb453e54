"""All that decides a block's bytes, beyond the request's own tokens, which vLLM hashes."""

from __future__ import annotations

import dataclasses
import functools
import hashlib
import os
import platform
from contextlib import suppress
from pathlib import Path
from typing import Any

import huggingface_hub
import torch
import vllm

# A key covers every field of these configurations but for those listed, so that a field which a
# later vLLM adds costs hits until it is listed, and never gives a wrong block.
_CONFIGS = ("model_config", "cache_config", "attention_config", "lora_config", "additional_config")
_NOT_IN_KEYS = frozenset(
    {
        # How requests come in and tokens go out.
        "allowed_local_media_path",
        "allowed_media_domains",
        "generation_config",
        "hf_token",
        "max_logprobs",
        "override_generation_config",
        "renderer_num_workers",
        "seed",
        "served_model_name",
        # Already applied to hf_config, and possibly a function.
        "hf_overrides",
        # How much memory there is, and where.
        "gpu_memory_utilization",
        "kv_cache_max_concurrency",
        "kv_cache_memory_bytes",
        "kv_cache_size_tokens",
        "max_cpu_loras",
        "max_loras",
        "mm_ipc_gpu_memory_gb",
        "mm_processor_cache_gb",
        "mm_shm_cache_buffer_name",
        "num_cpu_blocks",
        "num_gpu_blocks",
        "num_gpu_blocks_override",
    }
)

_WEIGHT_SUFFIXES = (".safetensors", ".bin", ".pt", ".pth", ".gguf")
_ADAPTER_CONFIG = "adapter_config.json"
# Reading whole checkpoints would add minutes to a start. Training changes nearly every byte of a
# tensor, so a sample of 1 MiB from each file tells two checkpoints apart.
_SAMPLES = 256
_SAMPLE_BYTES = 4096


def server_facts(config: Any) -> dict[str, object]:
    facts = {name: plain(getattr(config, name)) for name in _CONFIGS}
    facts["vllm"] = vllm.__version__
    facts["load_format"] = config.load_config.load_format
    if facts["load_format"] == "dummy":
        facts["seed"] = config.model_config.seed
    return facts


def device_facts(device: torch.device) -> object:
    """Kernels arrange the inside of a page as suits the hardware."""
    layout = {k: v for k, v in os.environ.items() if k.startswith("VLLM_") and "LAYOUT" in k}
    if device.type != "cpu":
        return [torch.get_device_module(device).get_device_name(device), layout]
    words = set(Path("/proc/cpuinfo").read_text().split())
    matrix_units = sorted(word for word in words if word.startswith(("amx", "i8mm", "bf16")))
    return [platform.machine(), torch.backends.cpu.get_cpu_capability(), matrix_units, layout]


def plain(value: Any) -> object:
    """A form for JSON that is the same in every process."""
    if hasattr(value, "to_dict"):
        value = value.to_dict()
    elif dataclasses.is_dataclass(value) and not isinstance(value, type):
        names = {field.name for field in dataclasses.fields(value)} - _NOT_IN_KEYS
        value = {name: getattr(value, name, None) for name in names}
    if isinstance(value, dict):
        return {str(name): plain(each) for name, each in value.items()}
    if isinstance(value, list | tuple):
        return [plain(each) for each in value]
    if isinstance(value, set | frozenset):
        return sorted(map(repr, value))
    return repr(value)


def identify_model(model: Any) -> object | None:
    """Tells apart the weights that have gone by one name. None if they are out of our sight."""
    return _identify(model.model_weights or model.model, "config.json", model.revision)


def identify_adapter(path: str) -> object | None:
    return _identify(os.path.expanduser(path), _ADAPTER_CONFIG, None)


def _identify(source: str, config_name: str, revision: str | None) -> object | None:
    with suppress(OSError, ValueError):
        path = Path(source)
        if not path.exists():
            cached = huggingface_hub.try_to_load_from_cache(source, config_name, revision=revision)
            # The hub's cache has a folder for each commit.
            return Path(cached).parent.name if isinstance(cached, str) else None
        files = sorted(path.iterdir()) if path.is_dir() else [path]
        files = [f for f in files if f.suffix in _WEIGHT_SUFFIXES or f.name == _ADAPTER_CONFIG]
        return [_sample(f, f.stat().st_size, f.stat().st_ctime_ns) for f in files] or None
    return None


@functools.lru_cache(maxsize=4096)
def _sample(file: Path, size: int, _changed_at: int) -> str:
    digest = hashlib.sha256(f"{file.name}/{size}".encode())
    with file.open("rb", buffering=0) as stream:
        for offset in range(0, size, max(_SAMPLE_BYTES, size // _SAMPLES)):
            digest.update(os.pread(stream.fileno(), _SAMPLE_BYTES, offset))
    return digest.hexdigest()
