"""Small drafts with seeded random weights, and a model that has its own."""

from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file

from random_model import HIDDEN, VOCABULARY, matrices, write_model


def write_eagle(folder: Path) -> Path:
    """A draft for `write_model`'s Llama."""
    weights = load_file(write_model(folder, 2, num_hidden_layers=1) / "model.safetensors")
    weights = {
        name.removeprefix("model."): each
        for name, each in weights.items()
        if ".layers.0." in name and "input_layernorm" not in name
    }
    weights["fc.weight"] = matrices(3)(HIDDEN, 2 * HIDDEN)
    save_file(weights, folder / "model.safetensors")
    return folder


def write_eagle3(folder: Path) -> Path:
    """It reads three of the model's layers, and its own layer takes a token beside them."""
    shape = {"num_hidden_layers": 1, "draft_vocab_size": VOCABULARY}
    shape["eagle_config"] = {"eagle_aux_hidden_state_layer_ids": [1, 2, 3]}
    weights = load_file(write_model(folder, 2, **shape) / "model.safetensors")
    weights = {
        name.removeprefix("model."): each
        for name, each in weights.items()
        if ".layers.0." in name or ".layers." not in name
    }
    matrix = matrices(3)
    for name in (f"layers.0.self_attn.{part}_proj.weight" for part in "qkv"):
        weights[name] = matrix(len(weights[name]), 2 * HIDDEN)
    weights["layers.0.hidden_norm.weight"] = np.ones(HIDDEN, np.float32)
    weights["fc.weight"] = matrix(HIDDEN, 3 * HIDDEN)
    save_file(weights, folder / "model.safetensors")
    return folder


def write_predictor(folder: Path) -> Path:
    """A MiMo, which has a layer of its own for predicting further tokens (MTP)."""
    kind = {"architectures": ["MiMoForCausalLM"], "model_type": "qwen2"}
    write_model(folder, num_nextn_predict_layers=1, **kind)
    weights = load_file(folder / "model.safetensors")
    for name in [
        each
        for each in weights
        if each.endswith(("q_proj.weight", "k_proj.weight", "v_proj.weight"))
    ]:
        weights[name.replace("weight", "bias")] = np.zeros(len(weights[name]), np.float32)
    for name in [each for each in weights if ".layers.0." in each]:
        weights[name.replace(".layers.", ".mtp_layers.")] = weights[name]
    for norm in ("token", "hidden", "final"):
        weights[f"model.mtp_layers.0.{norm}_layernorm.weight"] = np.ones(HIDDEN, np.float32)
    weights["model.mtp_layers.0.input_proj.weight"] = matrices(3)(HIDDEN, 2 * HIDDEN)
    save_file(weights, folder / "model.safetensors")
    return folder
