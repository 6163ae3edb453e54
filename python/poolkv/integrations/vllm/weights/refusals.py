"""Servers whose blocks no key could name. They are refused however they reach poolkv."""

from __future__ import annotations

from typing import Any

from poolkv.integrations._versions import has_old_vllms_faults

# By architecture: a prompt with more images than this has each of them tiled in another way.
_MOST_IMAGES_TILED_ALIKE = {"DeepseekVLV2ForCausalLM": 2, "H2OVLChatModel": 1}


def engines_behind_a_block(config: Any) -> int:
    """Data-parallel engines each have a whole model, unless it has experts, which they divide."""
    return int(config.parallel_config.data_parallel_size) if config.model_config.is_moe else 1


def refuse_unseen_weights(config: Any) -> None:
    parallel = config.parallel_config
    elsewhere = ("cpu_offload", "disk_offload", "embedding_across_dp", "peer_group_size")
    unseen = {
        "an adapter's experts would be on other data-parallel engines": (
            engines_behind_a_block(config) > 1 and config.lora_config
        ),
        "--enable-fault-tolerance moves experts between engines": parallel.enable_fault_tolerance,
        "--enable-elastic-ep adds and removes engines as it runs": parallel.enable_elastic_ep,
        "--offload-group-size swaps layers as it runs": (
            config.offload_config.prefetch.offload_group_size
        ),
        f"Engram's tables are elsewhere; turn off {', '.join(elsewhere)} in --engram-config": any(
            getattr(config.engram_config, each, None) for each in elsewhere
        ),
        "another server runs its encoder": config.ec_transfer_config,
        "with an external launcher each engine sees only its own rank": (
            parallel.distributed_executor_backend == "external_launcher"
        ),
    }
    _refuse("weights", unseen)


def refuse_in_callers_process(config: Any) -> None:
    reason = (
        "engines that divide experts check them together, which they can do only in processes of "
        "their own; unset VLLM_ENABLE_V1_MULTIPROCESSING"
    )
    _refuse("weights", {reason: engines_behind_a_block(config) > 1})


def refuse_untrue_hashes(config: Any) -> None:
    """For all that puts vLLM's hash of a block in a key."""
    cache, inputs = config.cache_config, config.model_config.multimodal_config
    untrue = {
        "prefix caching is off, and then vLLM may number images instead of hashing them": (
            not cache.enable_prefix_caching
        ),
        "--prefix-caching-hash-algo must be sha256 or sha256_cbor, or blocks could collide": (
            not cache.prefix_caching_hash_algo.startswith("sha256")
        ),
        "vLLM's cache of encoded images knows an adapter only by its name": (
            config.lora_config and config.lora_config.enable_tower_connector_lora
        ),
        "with --mm-processor-cache-type shm the scheduler is not shown the images; use lru": (
            inputs and inputs.mm_processor_cache_type == "shm"
        ),
        "a diffusion model rewrites blocks that are full": config.model_config.is_diffusion,
        "with --video-pruning-rate, a hit on a video leaves wrong positions for all that follows": (
            inputs and inputs.is_multimodal_pruning_enabled()
        ),
        "this model shrinks an image to fit beside the others, and vLLM names all its sizes alike; "
        "use --limit-mm-per-prompt.image 1": (
            inputs
            and _shrinks_images(config.model_config)
            and inputs.get_limit_per_prompt("image") > 1
        ),
        "an image's tokens see each other, and this vLLM may split them between steps; use vLLM "
        "0.36 or later with --disable-chunked-mm-input, or --language-model-only": (
            inputs and _may_split_what_looks_ahead(config)
        ),
    }
    _refuse("blocks", untrue)
    if has_old_vllms_faults():
        _refuse_two_tilings(config.model_config)


def refuse_half_copied_pages(scheduler: Any) -> None:
    """Groups whose pages differ in length can bring this about with no flag, so vLLM is asked."""
    reason = (
        "a hit may end within a page, and this vLLM then copies only a part of that page; use vLLM "
        "0.36, or leave out --prefix-match-unit"
    )
    if has_old_vllms_faults():
        _refuse("blocks", {reason: scheduler.kv_cache_manager.coordinator.enable_partial_hash_hits})


def _shrinks_images(model: Any) -> bool:
    """As Nemotron VL does, with its dynamic resolution."""
    vision = getattr(model.hf_config, "vision_config", None)
    return "min_num_patches" in (getattr(vision, "args", None) or ())


def _may_split_what_looks_ahead(config: Any) -> bool:
    """As Gemma 3's images do, but not on the CPU, whose attention always looks back."""
    if not config.model_config.is_mm_prefix_lm or config.device_config.device_type == "cpu":
        return False
    return has_old_vllms_faults() or not config.scheduler_config.disable_chunked_mm_input


def _refuse_two_tilings(model: Any) -> None:
    """Both have one name, in vLLM's caches of images too, so no hash of ours could be true."""
    if most := _MOST_IMAGES_TILED_ALIKE.get(model.architecture):
        reason = (
            "this model tiles an image by how many the prompt has, and this vLLM names all its "
            f"tilings alike; use vLLM 0.36 or later, or --limit-mm-per-prompt.image {most}"
        )
        _refuse("blocks", {reason: model.multimodal_config.get_limit_per_prompt("image") > most})


def _refuse(what: str, reasons: dict[str, object]) -> None:
    for reason in filter(reasons.get, reasons):
        raise ValueError(f"poolkv cannot name this server's {what}: {reason}")
