"""Which settings part two engines' blocks, and how an operator sees them."""

import inspect
import logging
import subprocess
import sys
from functools import partial, wraps
from importlib.metadata import EntryPoint, EntryPoints

import pytest
import torch
from test_vllm_connector import CHUNK, TOKENS, model, start  # noqa: F401
from test_vllm_updates import ALL
from vllm import ModelRegistry, _custom_ops
from vllm.config import KVEventsConfig

from engines import PATIENT
from poolkv.integrations import _code
from poolkv.integrations.vllm.weights import facts

# ruff: noqa: F811


def compare(*logs):
    command = [sys.executable, "-m", "poolkv.integrations.differences", *logs]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.fixture
def log_of(start, tmp_path_factory, caplog):
    caplog.set_level(logging.INFO, "vllm.poolkv")

    def start_with_log(**options):
        handler = logging.FileHandler(path := tmp_path_factory.mktemp("server") / "log")
        logging.getLogger("vllm.poolkv").addHandler(handler)
        start(0, **options)
        logging.getLogger("vllm.poolkv").removeHandler(handler)
        handler.close()
        return path

    return start_with_log


def test_settings_that_change_no_byte_do_not_part_engines(start, monkeypatch):
    start(0).run(TOKENS)
    for name in ("PYTHONHASHSEED", "VLLM_DISABLE_LOG_LOGO", "VLLM_ALLOW_RUNTIME_LORA_UPDATING"):
        monkeypatch.setenv(name, "1")
    flags = {"max_model_len": 400, "logprobs_mode": "raw_logits", "trust_remote_code": True}
    assert start(3, **flags).run(TOKENS) == ALL


def test_a_layers_setting_among_the_samplers_parts_engines(start):
    def hit(**generation):
        return start(0, override_generation_config=generation).run(TOKENS)

    assert hit(attn_temperature_tuning=0) == hit(attn_temperature_tuning=1) == 0
    assert hit(attn_temperature_tuning=1, temperature=0.5, max_new_tokens=9) == ALL


def test_the_defaults_of_vllms_own_sampler_do_not_part_engines(start):
    start(0).run(TOKENS)
    defaults = {"presence_penalty": 1.5, "frequency_penalty": 0.5, "skip_special_tokens": False}
    assert start(3, override_generation_config=defaults).run(TOKENS) == ALL


def test_a_variable_that_only_a_kernel_reads_parts_engines(start, monkeypatch):
    start(0).run(TOKENS)
    monkeypatch.setenv("MINIMAX_PORT_8000_TCP_ADDR", "a service of Kubernetes")
    assert start(3).run(TOKENS) == ALL
    for name in ("FLA_TRIL_PRECISION", "VLLM_SOME_PLUGINS_SWITCH"):
        monkeypatch.setenv(name, "tf32")
        assert start(3).run(TOKENS) == 0


def test_a_plugin_parts_engines(start, monkeypatch):
    start(0).run(TOKENS)
    plugin = EntryPoint("patch", f"{__name__}:compare", "vllm.general_plugins")
    monkeypatch.setattr(_code, "entry_points", EntryPoints([plugin]).select)
    assert start(3).run(TOKENS) == 0


def test_a_variable_that_nothing_reads_does_not_part_engines(start, monkeypatch):
    start(0).run(TOKENS)
    for name in ("SERVICE_HOST", "SERVICE_PORT_HTTP", "PORT_8000_TCP", "OWN_POD_NAME"):
        monkeypatch.setenv(f"VLLM_{name}", "as on no other host")
    assert start(3).run(TOKENS) == ALL


@pytest.mark.parametrize(
    ("name", "patch"),
    [
        ("torch.nn.functional.silu", abs),
        ("torch.nn.functional.silu", torch.nn.functional.relu),
        ("torch.nn.functional.silu", partial(torch.nn.functional.elu, alpha=2)),
        ("torch.nn.LayerNorm.forward", lambda _layer, x: x),
        ("vllm._custom_ops.rms_norm", wraps(_custom_ops.rms_norm)(lambda *_: None)),
    ],
)
def test_a_patch_of_a_library_parts_engines(start, monkeypatch, name, patch):
    start(0).run(TOKENS)
    monkeypatch.setattr(name, patch)
    assert start(3).run(TOKENS) == 0
    assert start(0).run(TOKENS) == ALL


def test_a_patch_that_is_made_with_another_number_parts_engines(start, monkeypatch):
    for scale in (1.0, 2.0):
        monkeypatch.setattr("torch.nn.functional.silu", lambda x, scale=scale: scale * x)
        assert start(0).run(TOKENS) == 0


def test_a_hook_on_all_layers_parts_engines(start):
    start(0).run(TOKENS)
    with torch.nn.modules.module.register_module_forward_hook(lambda *_: None):
        assert start(3).run(TOKENS) == 0


def test_only_a_namespace_parts_an_engine_whose_constant_is_patched(start, monkeypatch):
    """A limit: no key covers what a program does to its own data."""
    start(0).run(TOKENS)
    activations = "vllm.model_executor.layers.activation._ACTIVATION_REGISTRY"
    monkeypatch.setattr(activations, {"silu": abs})
    assert start(3).run(TOKENS) == ALL
    assert start(3, settings=PATIENT | {"namespace": "patched"}).run(TOKENS) == 0


def test_a_worker_of_another_class_parts_engines(start):
    start(0).run(TOKENS)
    assert start(3, worker_cls="steering.Worker").run(TOKENS) == 0


def test_the_length_parts_engines_of_a_model_that_is_not_known_to_ignore_it(start, monkeypatch):
    monkeypatch.setattr(facts, "BLIND_TO_LENGTH", ())
    start(0).run(TOKENS)
    assert start(3, max_model_len=400).run(TOKENS) == 0


@pytest.mark.parametrize("name", facts.BLIND_TO_LENGTH)
def test_no_model_that_is_said_to_ignore_the_length_reads_it(name):
    classes = ModelRegistry.models[name].load_model_cls().__mro__[:-1]
    for each in classes:
        is_mixin = each.__module__.endswith(".interfaces")  # That file has other models' too.
        assert "max_model_len" not in inspect.getsource(
            each if is_mixin else inspect.getmodule(each)
        )


def test_two_logs_show_each_difference_that_matters(log_of, monkeypatch):
    first = log_of()
    assert compare(first, log_of(max_model_len=400)).returncode == 0
    monkeypatch.setenv("VLLM_FLOAT32_MATMUL_PRECISION", "medium")
    monkeypatch.setenv("VLLM_API_KEY", "a password")
    settings = PATIENT | {"namespace": "another", "chunk_tokens": 2 * CHUNK}
    second = log_of(dtype="float16", settings=settings, hf_token="a password")
    shown = compare(first, second)
    assert shown.returncode == 1 and "a password" not in second.read_text()
    found = dict(line.split(": ", 1) for line in shown.stdout.splitlines())
    assert found["as_built.model_config.dtype"].endswith("| torch.float16")
    assert found["ranks.0.variables.VLLM_FLOAT32_MATMUL_PRECISION"] == "(absent) | medium"
    assert found["namespace"].endswith("| another")
    assert found["values.tokens"] == f"{CHUNK} | {2 * CHUNK}"


def test_builds_share_once_they_are_declared_equal(start, log_of, monkeypatch):
    def upgrade(*packages: str) -> None:
        new = dict.fromkeys(packages, "new")
        monkeypatch.setattr(_code, "_digest_packages", lambda *of: digests(*of) | new)

    digests = _code._digest_packages
    start(0).run(TOKENS)
    old = log_of()
    upgrade("torch", "numba")
    monkeypatch.setattr("vllm.__version__", "9.9+patched")
    monkeypatch.setattr(facts.transformers, "__version__", "99.0")
    monkeypatch.setattr("transformers.configuration_utils.__version__", "99.0")
    assert "EQUAL_BUILDS" not in compare(old, log_of(dtype="float16")).stdout
    *found, _, declared = compare(old, log_of()).stdout.splitlines()
    assert any(each.startswith("code.0.torch:") for each in found)
    name, _, pairs = declared.partition("=")
    monkeypatch.setenv(name, pairs)
    assert start(3).run(TOKENS) == ALL
    assert compare(old, log_of()).returncode == 0
    for other in (["torch", "numba", "numpy"], ["torch"]):  # A further change, or one taken back.
        upgrade(*other)
        assert start(3).run(TOKENS) == 0


@pytest.mark.parametrize("pairs", ["yes", "A=B=C", "A=B,A=C", "0.32.0=0.31.0"])
def test_a_malformed_declaration_stops_the_start(start, monkeypatch, pairs):
    digests = {ord(each): each.lower() * 32 for each in "ABC"}
    monkeypatch.setenv("POOLKV_EQUAL_BUILDS", pairs.translate(digests))
    with pytest.raises(ValueError, match="POOLKV_EQUAL_BUILDS must list NEW=OLD"):
        start(0)


def test_a_seed_that_a_router_may_count_on_shows_in_the_log(log_of, monkeypatch):
    first = log_of(kv_events_config=KVEventsConfig())
    monkeypatch.setenv("PYTHONHASHSEED", "1")
    assert "PYTHONHASHSEED" in compare(first, log_of(kv_events_config=KVEventsConfig())).stdout


def test_a_log_without_its_start_is_refused(tmp_path):
    (log := tmp_path / "log").write_text("Application startup complete.\n")
    shown = compare(log, log)
    assert shown.returncode == 2 and "give all of it" in shown.stderr
