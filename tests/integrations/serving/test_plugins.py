"""Two servers have the same plugin's files, and it patches only one of them."""

import os
from contextlib import closing

import pytest

from engines import PATIENT
from harness import wait_until
from random_model import prompt, write_model
from vllm_servers import ENVIRONMENT, START_PATIENCE, Server, on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)

PLUGIN = """
import os, pathlib, sys
def register():
    if {condition}:
        from vllm.model_executor.models.llama import LlamaMLP
        plain = LlamaMLP.forward
        LlamaMLP.forward = lambda self, x: -3 * plain(self, x)
    if os.environ.get("CUSTOM_KERNELS"):
        import torch.nn.functional as functions
        linear = functions.linear
        functions.linear = lambda *arguments: -3 * linear(*arguments)
        from vllm import _custom_ops
        _custom_ops.rotary_embedding = lambda *arguments: None
    print("the plugin is loaded", file=sys.stderr, flush=True)
"""


def install(folder, condition):
    (folder / "patches-1.dist-info").mkdir(parents=True, exist_ok=True)
    (folder / "patches-1.dist-info/METADATA").write_text("Name: patches\nVersion: 1")
    entry = "[vllm.general_plugins]\npatches = patches:register"
    (folder / "patches-1.dist-info/entry_points.txt").write_text(entry)
    (folder / "patches.py").write_text(PLUGIN.format(condition=condition))


@pytest.mark.parametrize("case", ["a variable", "a free function", "replaced during the start"])
def test_a_patched_server_shares_nothing_with_a_plain_one(cluster, tmp_path, monkeypatch, case):
    (tmp_path / "model").mkdir()
    model, tokens = write_model(tmp_path / "model"), prompt(case, 600)
    switch, path = "os.environ.get('CUSTOM_PATCHES')", ENVIRONMENT["PYTHONPATH"]
    is_replaced = case == "replaced during the start"
    install(tmp_path / "first", True if is_replaced else switch)
    install(tmp_path / "second", False if is_replaced else switch)
    variable = "CUSTOM_KERNELS" if case == "a free function" else "CUSTOM_PATCHES"
    pooled = on_poolkv(cluster.owners[0], **PATIENT)

    monkeypatch.setitem(ENVIRONMENT, "PYTHONPATH", f"{path}{os.pathsep}{tmp_path / 'first'}")
    monkeypatch.setenv(variable, "on")
    with closing(Server(model, *pooled)) as patched:
        monkeypatch.delenv(variable)
        monkeypatch.setitem(ENVIRONMENT, "PYTHONPATH", f"{path}{os.pathsep}{tmp_path / 'second'}")
        if is_replaced:
            wait_until(
                lambda: patched.log().count("the plugin is loaded") >= 2,
                "the front end and the engine have loaded it",
                START_PATIENCE,
            )
            wait_until(lambda: "Initializing a V1" in patched.log(), "it begins", START_PATIENCE)
            install(tmp_path / "first", False)
        with serving(model, [], pooled) as (plain, victim):
            patched.wait_until_ready()
            reference = plain.complete(tokens)
            assert patched.complete(tokens).tokens != reference.tokens
            patched.finish_saves_and_forget()
            answer = victim.complete(tokens)
    assert (answer.cached_tokens, answer.tokens) == (0, reference.tokens)
