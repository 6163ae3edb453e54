"""What decides the bytes of SGLang's pages beside the weights, and which servers are refused."""

from __future__ import annotations

import os
import re
from pathlib import Path
from typing import Any

import sglang
import torch
from sglang.srt.environ import envs
from sglang.srt.plugins import GENERAL_PLUGINS_GROUP, PLATFORM_PLUGINS_GROUP
from sglang.srt.runtime_context import get_context

from poolkv.integrations._cache import fingerprint
from poolkv.integrations._code import digest_code, may_be_read
from poolkv.integrations._equal_builds import name_of_build
from poolkv.integrations._judged import unjudged, variables_read_in
from poolkv.integrations._versions import KEY_EPOCH
from poolkv.integrations.sglang import older

# A key covers every argument but for these, so that one which a later SGLang adds costs hits until
# it is listed, and never gives a wrong page.
_WHERE_THE_MODEL_CAME_FROM = """
    custom_weight_loader delete_ckpt_after_loading download_dir engine_info_bootstrap_port
    load_format model_checksum model_loader_extra_config model_path modelexpress_config
    remote_instance_weight_loader_backend remote_instance_weight_loader_seed_instance_ip
    remote_instance_weight_loader_seed_instance_service_port
    remote_instance_weight_loader_send_weights_group_ports
    remote_instance_weight_loader_start_seed_via_transfer_engine revision
    speculative_draft_load_format speculative_draft_model_path speculative_draft_model_revision
    tokenizer_path weight_cache_socket weight_loader_disable_mmap
    weight_loader_drop_cache_after_load weight_loader_prefetch_checkpoints
    weight_loader_prefetch_num_threads weight_version
"""
_WHERE_THE_SERVER_RUNS = """
    base_gpu_id disaggregation_bootstrap_port disaggregation_ib_device dist_init_addr dist_timeout
    dp_size encoder_bootstrap_port gated_launch_port gpu_id_step grpc_port host mooncake_ib_device
    metrics_server_port nccl_port nnodes node_rank numa_node port ssl_port
"""
_HOW_REQUESTS_COME_AND_GO = """
    admin_api_key allowed_local_media_paths allowed_media_domains api_key chat_template
    completion_template detokenizer_worker_num enable_cache_report fastapi_root_path
    grammar_backend load_balance_method preferred_sampling_params random_seed reasoning_parser
    sampling_defaults served_model_name skip_server_warmup ssl_ca_certs ssl_certfile ssl_keyfile
    ssl_keyfile_password stream_interval tokenizer_worker_num tool_call_parser tool_server warmups
"""
_WHAT_IT_REPORTS = """
    crash_dump_folder custom_sigquit_handler decode_log_interval enable_metrics
    enable_metrics_for_all_schedulers enable_trace export_metrics_to_file
    export_metrics_to_file_dir extra_metric_labels forward_pass_metrics_ipc_name
    forward_pass_metrics_worker_id kv_events_config load_publish_endpoint log_level log_level_http
    log_requests log_requests_format log_requests_level log_requests_target otlp_service_name
    otlp_traces_endpoint soft_watchdog_timeout stat_loggers watchdog_timeout
"""
# SGLang changes some of these as it runs.
_HOW_MUCH_IT_DOES_AT_ONCE = """
    _max_running_requests_explicitly_set cuda_graph_bs_decode cuda_graph_bs_prefill
    cuda_graph_config cuda_graph_max_bs_decode cuda_graph_max_bs_prefill disable_cuda_graph
    max_mamba_cache_size max_queued_requests max_running_requests max_total_tokens
    mem_fraction_static pp_max_micro_batch_size schedule_conservativeness schedule_policy
    sleep_on_idle speculative_num_draft_tokens speculative_num_steps
"""
_HOW_PAGES_MOVE = """
    file_storage_path hicache_host_memory_fraction hicache_ratio hicache_size
    hicache_storage_backend hicache_storage_backend_extra_config hicache_storage_prefetch_policy
    hicache_write_policy radix_eviction_policy
"""
_NOT_IN_KEYS = frozenset(
    (
        _WHERE_THE_MODEL_CAME_FROM
        + _WHERE_THE_SERVER_RUNS
        + _HOW_REQUESTS_COME_AND_GO
        + _WHAT_IT_REPORTS
        + _HOW_MUCH_IT_DOES_AT_ONCE
        + _HOW_PAGES_MOVE
    ).split()
)
# It also covers each of SGLang's variables that is set, unless that only says where things are,
# how long to wait, or what to log. What it covers is logged, so it covers no credential.
_VARIABLES_NOT_IN_KEYS = re.compile(
    r"_(API_KEY|DIR|HOST|HOSTNAME|IP|PATH|PEERS|PORT|RUN_ID|TIMEOUT)$"
    r"|_ACCESS_KEY|_SECRET|_PASSWORD"
    r"|^SGLANG_(DISTRIBUTED_INIT|IS_FIRST_RANK|LOG|RAY)_"
    r"|_SERVICE_PORT_|_PORT_\d"  # Kubernetes sets these for each service, whatever it is called.
)
# Its layers read many of these directly, so that its list lacks them.
UNLISTED_VARIABLES = re.compile(
    r"(SGLANG|SGL|AITER|ASCEND_USE|DG_USE|FLASHINFER_(DISABLE|USE)|MINIMAX|TIMM|TRTLLM)_"
    r"|(CK_MOE|USE_TRITON_W8A8_FP8_KERNEL)$"
)


def arguments() -> dict[str, Any]:
    resolved: dict[str, Any] = get_context().resolved_server_args_dict()
    return resolved


def variables_read_by_layers() -> frozenset[str]:
    root = Path(sglang.__file__).parent / "srt"
    return variables_read_in(
        *(root / each for each in ("hardware_backend", "layers", "mem_cache", "models"))
    )


def build_facts() -> dict[str, object]:
    code = digest_code("sglang", GENERAL_PLUGINS_GROUP, PLATFORM_PLUGINS_GROUP)
    return {**code, "versions": {"sglang": sglang.__version__}}


def server_facts() -> dict[str, object]:
    in_keys = {name: each for name, each in arguments().items() if name not in _NOT_IN_KEYS}
    build = build_facts()
    packages = build.keys() - {"versions"}
    read = unjudged("sglang", variables_read_by_layers())
    variables = {
        name: each
        for name, each in os.environ.items()
        if not _VARIABLES_NOT_IN_KEYS.search(name)
        if hasattr(envs, name) or UNLISTED_VARIABLES.match(name) or name in read
        if hasattr(envs, name) or not name.startswith("SGLANG_") or may_be_read(name, packages)
    }
    # Hardware decides what a dtype such as fp8 means.
    device = torch.accelerator.current_accelerator(check_available=True)
    hardware = device and torch.get_device_module(device).get_device_name()
    return {
        "epoch": KEY_EPOCH,
        "build": name_of_build(build),
        "arguments": in_keys,
        "variables": variables,
        "hardware": hardware,
    }


def name_of(facts: dict[str, object]) -> str:
    """A key covers the facts in their order. Their labels are only for the log."""
    return fingerprint([*facts.values()])


def refuse_unseen_weights() -> None:
    given = (older.MISSING_ARGUMENTS if older.IS_OLDER else {}) | arguments()
    gathered = ("dwdp_size", "dense_dwdp_size", "shared_experts_dwdp_size")
    engram = given["engram_config"] or {}
    engram = getattr(engram, "__dict__", engram)  # The layers turn it into a dataclass.
    unseen = {
        "SGLang knows an adapter only by its name and path": (
            given["enable_lora"] or given["uno_lora_path"]
        ),
        "a rank cannot learn of the others' weights at each update": (
            given["pp_size"] > 1
            or given["elastic_ep_backend"]
            or older.is_control_broadcast_local()
        ),
        "it moves weights as it runs": (
            given["enable_eplb"]
            or given["enable_paged_experts"]
            or given["offload_group_size"] > 0
            or any((given[each] or 1) > 1 for each in gathered)
        ),
        "its experts are not among its tensors": (
            given["kt_weight_path"] or given["load_format"] == "expert_pack"
        ),
        "its Engram tables are not in the device's memory": (
            given["enable_hi_engram"]
            or engram.get("placement", "gpu") != "gpu"
            or engram.get("replication", "none") != "none"
            or older.has_engram_tables_elsewhere()
        ),
        "another server runs its encoder": given["language_only"],
        "a prefill server computes its pages": (
            given["disaggregation_mode"] == "decode" or given["enable_pd_role_switch"]
        ),
    }
    for reason in filter(unseen.get, unseen):
        raise ValueError(f"poolkv cannot name this server's weights: {reason}")


def refuse_what_a_hit_would_break() -> None:
    if arguments()["enable_streaming_session"]:
        raise ValueError(
            "poolkv cannot serve with --enable-streaming-session: beside a storage backend, SGLang "
            "ends at a session's second turn"
        )
    for name in filter(
        arguments().get, ("enable_return_indexer_topk", "enable_return_routed_experts")
    ):
        raise ValueError(
            f"poolkv cannot serve with --{name.replace('_', '-')}: SGLang would give false ones "
            "for each token that it loads"
        )
