"""What decides a block's bytes, beyond the weights and the request, which vLLM hashes."""

from __future__ import annotations

import dataclasses
import os
import platform
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import torch
import transformers
import vllm
import vllm.envs
from vllm.plugins import DEFAULT_PLUGINS_GROUP, PLATFORM_PLUGINS_GROUP

from poolkv.integrations._cache import fingerprint
from poolkv.integrations._code import digest_code, may_be_read
from poolkv.integrations._equal_builds import name_of_build
from poolkv.integrations._files import ORIGIN_FIELDS, digest_files
from poolkv.integrations._judged import unjudged, variables_read_in
from poolkv.integrations._patches import find_patches
from poolkv.integrations._rotation import refuse_rotation_by_batch
from poolkv.integrations._versions import KEY_EPOCH
from poolkv.integrations.vllm.weights.hashes import keeps_hashes_to_itself

# These propose tokens without a model, and so keep no attention state of their own.
STATELESS_DRAFTS = ("ngram", "ngram_gpu", "suffix")

# vLLM's sampler takes these from a generation config too, though Transformers has no such names.
_ONLY_VLLMS_SAMPLER = ("frequency_penalty", "presence_penalty", "skip_special_tokens")

# A key covers every part of vLLM's configuration, and every field of each, but for those listed. So
# one that nobody has judged costs hits, and never gives a wrong block.
PARTS_NOT_IN_KEYS = (
    # Where a step runs, and when. `server_facts` takes the few of their fields that matter.
    "compilation_config",
    "optimization_level",
    "parallel_config",
    "performance_mode",
    "scheduler_config",
    # What they bring about is in the key: the device, the weights, and a draft that keeps pages.
    "device_config",
    "load_config",
    "offload_config",
    "quant_config",
    "speculative_config",
    "weight_transfer_config",
    # They choose tokens, or add to an answer.
    "aux_output_config",
    "reasoning_config",
    "structured_outputs_config",
    "watermark_config",
    # How pages and encoded images move.
    "ec_manager_config",
    "ec_transfer_config",
    "kv_transfer_config",
    # How the server is watched.
    "ec_events_config",
    "instance_id",
    "kv_events_config",
    "logging_config",
    "observability_config",
    "profiler_config",
    "shutdown_timeout",
    "watchdog_config",
)
# Of these it leaves out only the fields that harmless/vllm.txt lists.
_JUDGED_PARTS = ("compilation_config", "parallel_config", "scheduler_config")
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
        # Only the sampler reads these, after the last layer.
        "logprobs_mode",
        "return_sampling_mask",
        "use_fp64_gumbel",
        # How many tokens a draft guesses, and which of them are kept.
        "draft_sample_method",
        "num_speculative_tokens",
        "num_speculative_tokens_per_batch_size",
        "prefill_skip_draft_verification",
        "rejection_sample_method",
        # A draft's links to other configurations, which have addresses and paths.
        "draft_load_config",
        "draft_parallel_config",
        "target_model_config",
        "target_parallel_config",
        # The size itself is in the key.
        "user_specified_block_size",
        # Already applied to hf_config, and possibly a function.
        "hf_overrides",
        # Set only where a worker shares the scheduler's process. They decide no block's bytes.
        "cache_hit_alignment_tokens",
        "hash_block_size",
        # How much memory there is, and where.
        "_extensible_kv_cache_resolved",
        "enable_extensible_kv_cache",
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
# Others may compute otherwise with another --max-model-len, as Llama 4 does. Of these models' code
# only LongRoPE reads it, and keeps its choice where `note_choices` sees it.
BLIND_TO_LENGTH = (
    "GptOssForCausalLM",
    "LlamaForCausalLM",
    "MistralForCausalLM",
    "MixtralForCausalLM",
    "Qwen2ForCausalLM",
    "Qwen3ForCausalLM",
    "Qwen3MoeForCausalLM",
)
# A key also covers each variable by which vLLM says that it may compute otherwise. But its list has
# some that differ from host to host, and only say where things are, or how long to wait.
# Others are credentials, or belong to its logs and its API.
_VARIABLES_NOT_IN_KEYS = re.compile(
    r"_(DIR|HOME|HOST|HOSTNAME|IPS?|PATH|PORT|TIMEOUT|TIMEOUT_S)$"
    r"|^VLLM_(BUILD|DIST|DP|EC|NIXL|P2P|PROCESS_NAME|RAY)_|MOONCAKE_|_NIC_|_OMP_THREADS_|^RAY_"
    r"|_SERVICE_PORT_|_PORT_\d"  # Kubernetes sets these for each service, whatever it is called.
    r"|_(API|ACCESS)_KEY|_SECRET|_PASSWORD"
    r"|^VLLM_(CONFIGURE_LOGGING|DISABLE_LOG_LOGO|IMAGE_TAG|LOG_\w+|USAGE_SOURCE)$"
    r"|^VLLM_(ALLOW_RUNTIME_LORA_UPDATING|ENABLE_COHERE_API|ENABLE_RESPONSES_API_STORE)$"
    r"|^VLLM_MAX_(COMPLETION_PROMPTS|N_SEQUENCES|STOP_STRINGS|STOP_TOKEN_IDS)$"
)

# Its kernels and models read these directly, so that its list lacks them.
UNLISTED_VARIABLES = re.compile(
    r"(AITER|FA|FLA|FLASH_ATTENTION|FMHA|INKLING|LAMPORT|MINIMAX|MM_SPARSE|MONO|MSA|XHS|ZAYA)_"
    r"|VLLM_(FP8_MOE|K3|KIMI|MINIMAX|ML4)_"
    r"|(COMPILE_ONLY|FORCE_NUM_KV_SPLITS|USE_DEFAULT_FLA_NORM|USE_FLAGOS|XPU_USE_TRITON_KERNEL)$"
)


def server_facts(config: Any) -> dict[str, object]:
    parts = {field.name for field in dataclasses.fields(config)}.difference(PARTS_NOT_IN_KEYS)
    facts: dict[str, Any] = {name: plain(getattr(config, name)) for name in parts}
    if config.model_config.architecture in BLIND_TO_LENGTH:
        del facts["model_config"]["max_model_len"]
    if not config.model_config.multimodal_config:
        # The model's code is among the files, and a tokenizer's only makes the tokens.
        del facts["model_config"]["trust_remote_code"]
    if "PYTHONHASHSEED" in os.environ and not keeps_hashes_to_itself(config):
        facts["PYTHONHASHSEED"] = fingerprint(os.environ["PYTHONHASHSEED"])
    facts["poolkv_key_epoch"] = KEY_EPOCH
    facts["interleaving"] = config.parallel_config.cp_kv_cache_interleave_size
    facts["worker"] = plain(config.parallel_config.worker_cls)
    facts["scheduler"] = plain(config.scheduler_config.scheduler_cls)
    facts["passes"] = plain(config.compilation_config.inductor_passes)
    facts["unjudged"] = _unjudged_settings(config)
    facts["generation"] = _generation_facts(config.model_config)
    facts["files"] = _file_facts(config)
    if config.model_config.multimodal_config:
        facts["images"] = plain(config.model_config.hf_image_processor_config)
        facts["videos"] = vllm.envs.VLLM_VIDEO_LOADER_BACKEND
    if (speculation := config.speculative_config) and speculation.method not in STATELESS_DRAFTS:
        facts["draft"] = plain(speculation)
        facts["lookahead"] = config.num_prefill_lookahead_tokens
    return facts


def _unjudged_settings(config: Any) -> object:
    return {
        name: plain(getattr(part, name, None))
        for part in (getattr(config, each) for each in _JUDGED_PARTS)
        for name in unjudged("vllm", (field.name for field in dataclasses.fields(part)))
    }


def _generation_facts(model: Any) -> object:
    """A model may keep settings of its layers among those of the sampler, as Llama 4 does."""
    given = model.try_get_generation_config() | model.override_generation_config
    of_sampler = {*vars(transformers.GenerationConfig()), *_ONLY_VLLMS_SAMPLER}
    return plain({name: each for name, each in given.items() if name not in of_sampler})


def _file_facts(config: Any) -> list[str]:
    model = config.model_config
    return [
        digest_files(source, model.revision, model.trust_remote_code, model.code_revision)
        for source in (model.model, model.hf_config_path)
        if source
    ]


def page_facts(kv_cache_config: Any) -> object:
    """What lies where in each layer's pages, which their sizes do not tell."""
    return [_in_short(specs_of(group)) for group in kv_cache_config.kv_cache_groups]


def _in_short(by_layer: dict[str, Any]) -> object:
    """For the log, since most layers are alike."""
    kinds = {fingerprint(each): each for each in map(plain, by_layer.values())}
    return {"kinds": [*kinds.values()], "layers": fingerprint(plain(by_layer))}


def specs_of(group: Any) -> dict[str, Any]:
    """By layer. vLLM 0.32 has one spec for a group, unless its layers differ."""
    holder = getattr(group, "kv_cache_spec", group)
    by_layer = getattr(holder, "kv_cache_specs", {})
    return {name: by_layer.get(name, holder) for name in group.layer_names}


def note_choices(worker: Any) -> None:
    """Before the model runs, when a layer also notes whether this host had it compiled already."""
    choices = [
        {name: each for name, each in vars(layer).items() if type(each) is bool}
        for layer in worker.get_model().modules()
    ]
    worker.poolkv_choices = fingerprint(choices)


def versions() -> dict[str, str]:
    """Those of the scheduler's host, which need not be that of any rank."""
    return {"vllm": vllm.__version__, "transformers": transformers.__version__}


def worker_facts(worker: Any, of_scheduler: dict[str, str]) -> tuple[object, object]:
    """In each worker, once: what its layers chose as they were built, and where they run.

    Also gives, for the log alone, what the name of its build stands for.
    """
    config = worker.vllm_config
    longest = config.model_config.max_model_len
    refuse_rotation_by_batch(worker.get_model(), longest, "--max-model-len")
    backends = {
        name: layer.get_attn_backend().get_name()
        for name, layer in config.compilation_config.static_forward_context.items()
        if hasattr(layer, "get_attn_backend")
    }
    code = digest_code("vllm", DEFAULT_PLUGINS_GROUP, PLATFORM_PLUGINS_GROUP)
    read = {*variables_read_in(Path(vllm.__file__).parent), *vllm.envs.environment_variables}
    listed = {*vllm.envs.compile_factors(), *unjudged("vllm", read)}
    variables = {
        name: each
        for name, each in os.environ.items()
        if not _VARIABLES_NOT_IN_KEYS.search(name)
        if name in listed or UNLISTED_VARIABLES.match(name) or _may_be_a_plugins(name, code)
    }
    build: dict[str, object] = {**code, "versions": of_scheduler}
    facts = {
        "backends": _in_short(backends),
        "build": name_of_build(build),
        "choices": worker.poolkv_choices,
        "patches": find_patches(),
        "variables": variables,
        "device": device_facts(worker.device),
    }
    return facts, build


def _may_be_a_plugins(variable: str, packages: Iterable[str]) -> bool:
    is_unknown = variable.startswith("VLLM_") and variable not in vllm.envs.environment_variables
    return is_unknown and may_be_read(variable, packages)


def device_facts(device: torch.device) -> object:
    """Kernels arrange the inside of a page as suits the hardware."""
    if device.type != "cpu":
        return torch.get_device_module(device).get_device_name(device)
    words = set(Path("/proc/cpuinfo").read_text().split())
    matrix_units = sorted(word for word in words if word.startswith(("amx", "i8mm", "bf16")))
    return [platform.machine(), torch.backends.cpu.get_cpu_capability(), matrix_units]


def plain(value: Any) -> object:
    """A form for JSON that is the same in every process."""
    if hasattr(value, "to_dict"):
        value = value.to_dict()
    elif dataclasses.is_dataclass(value) and not isinstance(value, type):
        names = {field.name for field in dataclasses.fields(value)} - _NOT_IN_KEYS
        value = {name: getattr(value, name, None) for name in names}
    if isinstance(value, dict):
        return {str(name): plain(each) for name, each in value.items() if name not in ORIGIN_FIELDS}
    if isinstance(value, list | tuple):
        return [plain(each) for each in value]
    if isinstance(value, set | frozenset):
        return sorted(map(repr, value))
    return repr(value)
