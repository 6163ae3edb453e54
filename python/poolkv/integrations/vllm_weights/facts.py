"""What decides a block's bytes, beyond the weights and the request, which vLLM hashes."""

from __future__ import annotations

import dataclasses
import functools
import inspect
import os
import platform
import sys
from pathlib import Path
from typing import Any

import torch
import transformers
import vllm

from poolkv.integrations._files import digest_files

# These propose tokens without a model, and so keep no attention state of their own.
STATELESS_DRAFTS = ("ngram", "ngram_gpu", "suffix")

# A key covers every field of these configurations but for those listed, so that a field which a
# later vLLM adds costs hits until it is listed, and never gives a wrong block.
_CONFIGS = (
    "model_config",
    "cache_config",
    "attention_config",
    "mamba_config",
    "lora_config",
    "additional_config",
)
_NOT_IN_KEYS = frozenset(
    {
        # Where the model came from.
        "hf_config_path",
        "model",
        "model_weights",
        "revision",
        "tokenizer",
        "tokenizer_revision",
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
        # Set only where a worker shares the scheduler's process. They decide no block's bytes.
        "cache_hit_alignment_tokens",
        "hash_block_size",
        # It is part of the name only for a model that may compute otherwise by it: see below.
        "max_model_len",
        "original_max_model_len",
        "spec_target_max_model_len",
        # How a draft's proposals are made and judged, and what the configuration repeats for it.
        "draft_load_config",
        "draft_parallel_config",
        "draft_sample_method",
        "num_speculative_tokens",
        "num_speculative_tokens_per_batch_size",
        "rejection_sample_method",
        "target_model_config",
        "target_parallel_config",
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
# Where a model came from, as transformers notes it in each part of its configuration.
_HUB_SOURCE = ("_commit_hash", "_name_or_path")
# These modules read the longest context only to size their scratch memory.
_SIZED_BY_LENGTH = (
    "vllm.model_executor.layers.attention.mla_attention",
    "vllm.model_executor.layers.sparse_attn_indexer",
    "vllm.model_executor.models.deepseek_v2",
    "vllm.model_executor.models.interfaces",
)


def server_facts(config: Any) -> dict[str, object]:
    facts = {name: plain(getattr(config, name)) for name in _CONFIGS}
    facts["vllm"] = vllm.__version__
    facts["files"] = file_facts(config)
    if config.model_config.multimodal_config:
        facts["images"] = plain(config.model_config.hf_image_processor_config)
        facts["preprocessors"] = [transformers.__version__, vllm.envs.VLLM_VIDEO_LOADER_BACKEND]
    if (speculation := config.speculative_config) and speculation.method not in STATELESS_DRAFTS:
        facts["draft"] = [plain(speculation), config.num_prefill_lookahead_tokens]
    return facts


def length_facts(config: Any, models: list[torch.nn.Module]) -> object:
    """--max-model-len, unless none of the code of these models' layers can depend on it.

    LongRoPE chooses its factors by it, Llama 4 its temperature, and some preprocessors how many
    frames of a video they keep.
    """
    model = config.model_config
    kinds = {type(layer) for each in models for layer in each.modules()}
    modules = {base.__module__ for kind in kinds for base in kind.__mro__}
    if model.multimodal_config or any(map(_may_depend_on_length, modules)):
        # Llama 4's workers settle this as they load, from the generation config if that has it.
        tuning = getattr(model.hf_config, "attn_temperature_tuning", None)
        return [model.max_model_len, model.original_max_model_len, tuning]
    return None


@functools.cache
def _may_depend_on_length(module: str) -> bool:
    package = module.partition(".")[0]
    if package == "torch" or package in sys.stdlib_module_names or module in _SIZED_BY_LENGTH:
        return False
    # vLLM adjusts the layers of other packages from outside.
    return package != "vllm" or "max_model_len" in inspect.getsource(sys.modules[module])


def file_facts(config: Any) -> list[str]:
    model = config.model_config
    return [
        digest_files(source, model.revision, model.trust_remote_code, model.code_revision)
        for source in (model.model, model.hf_config_path)
        if source
    ]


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
        return {str(name): plain(each) for name, each in value.items() if name not in _HUB_SOURCE}
    if isinstance(value, list | tuple):
        return [plain(each) for each in value]
    if isinstance(value, set | frozenset):
        return sorted(map(repr, value))
    return repr(value)
