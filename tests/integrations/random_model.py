"""Small Llamas with seeded random weights, as folders that vLLM can load."""

import json
import random
import shutil
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file
from tokenizers import Tokenizer, models, pre_tokenizers

LAYERS = 4
HIDDEN = 256
VOCABULARY = 1024
_KV_WIDTH = HIDDEN // 2
_RANK = 8


def prompt(seed: object, length: int) -> list[int]:
    return random.Random(str(seed)).choices(range(VOCABULARY), k=length)


def matrices(seed: int):
    generator = np.random.default_rng(seed)
    return lambda rows, columns, gain=1.0: (
        generator.standard_normal((rows, columns)) * gain / columns**0.5
    ).astype(np.float32)


def write_model(folder: Path, seed: int = 0, window: int | None = None, **more: object) -> Path:
    """With a `window`, every other layer attends only to that many tokens."""
    config = {
        "architectures": ["LlamaForCausalLM"],
        "model_type": "llama",
        "dtype": "float32",
        "num_hidden_layers": LAYERS,
        "hidden_size": HIDDEN,
        "intermediate_size": 2 * HIDDEN,
        "num_attention_heads": 4,
        "num_key_value_heads": 2,
        "vocab_size": VOCABULARY,
        "max_position_embeddings": 2048,
    }
    if window:
        config["sliding_window"] = window
        config["layer_types"] = ["sliding_attention", "full_attention"] * (LAYERS // 2)
    matrix, ones = matrices(seed), np.ones(HIDDEN, np.float32)
    weights = {
        "model.embed_tokens.weight": matrix(VOCABULARY, HIDDEN),
        "model.norm.weight": ones,
        "lm_head.weight": matrix(VOCABULARY, HIDDEN, 4),
    }
    for layer in range(LAYERS):
        # Attention is sharp and the MLP weak, so that the output depends on the whole prompt.
        parts = {
            "input_layernorm": ones,
            "self_attn.q_proj": matrix(HIDDEN, HIDDEN, 3),
            "self_attn.k_proj": matrix(_KV_WIDTH, HIDDEN),
            "self_attn.v_proj": matrix(_KV_WIDTH, HIDDEN),
            "self_attn.o_proj": matrix(HIDDEN, HIDDEN),
            "post_attention_layernorm": ones,
            "mlp.gate_proj": matrix(2 * HIDDEN, HIDDEN),
            "mlp.up_proj": matrix(2 * HIDDEN, HIDDEN),
            "mlp.down_proj": matrix(HIDDEN, 2 * HIDDEN, 0.2),
        }
        weights |= {f"model.layers.{layer}.{name}.weight": each for name, each in parts.items()}
    folder.mkdir(exist_ok=True)
    (folder / "config.json").write_text(json.dumps(config | more))
    save_file(weights, folder / "model.safetensors")
    return folder


def write_mixture(folder: Path) -> Path:
    """A Mixtral with two experts in each layer. Every token uses both, so rounding decides none."""
    shape = {"num_local_experts": 2, "num_experts_per_tok": 2}
    write_model(folder, architectures=["MixtralForCausalLM"], model_type="mixtral", **shape)
    weights, matrix = load_file(folder / "model.safetensors"), matrices(1)
    weights = {name: each for name, each in weights.items() if ".mlp." not in name}
    for block in (f"model.layers.{layer}.block_sparse_moe" for layer in range(LAYERS)):
        weights[f"{block}.gate.weight"] = matrix(2, HIDDEN)
        for expert in (f"{block}.experts.{index}" for index in range(2)):
            weights[f"{expert}.w1.weight"] = matrix(2 * HIDDEN, HIDDEN)
            weights[f"{expert}.w3.weight"] = matrix(2 * HIDDEN, HIDDEN)
            weights[f"{expert}.w2.weight"] = matrix(HIDDEN, 2 * HIDDEN)
    save_file(weights, folder / "model.safetensors")
    return folder


def write_int8(folder: Path, seed: int) -> Path:
    kind = {"num_bits": 8, "type": "int", "symmetric": True}
    scheme = {"targets": ["Linear"], "weights": kind | {"strategy": "channel"}}
    scheme["input_activations"] = kind | {"strategy": "token", "dynamic": True}
    config = {"quant_method": "compressed-tensors", "format": "int-quantized"}
    config |= {"ignore": ["lm_head"], "config_groups": {"all": scheme}}
    write_model(folder, seed, quantization_config=config)
    weights = load_file(folder / "model.safetensors")
    for name in [each for each in weights if "_proj" in each]:
        scale = weights[f"{name}_scale"] = abs(weights[name]).max(1, keepdims=True) / 127
        weights[name] = np.round(weights[name] / scale).astype(np.int8)
    save_file(weights, folder / "model.safetensors")
    return folder


def write_shard(model: Path, folder: Path) -> str:
    """The model as vLLM's `sharded_state` loader reads it. Gives the pattern of its files."""
    weights = load_file(model / "model.safetensors")
    for layer in (f"model.layers.{index}" for index in range(LAYERS)):
        for block, fused, parts in (
            ("self_attn", "qkv", "qkv"),
            ("mlp", "gate_up", ("gate", "up")),
        ):
            matrices = [weights.pop(f"{layer}.{block}.{part}_proj.weight") for part in parts]
            weights[f"{layer}.{block}.{fused}_proj.weight"] = np.concatenate(matrices)
        for scale in ("k", "v", "q", "prob"):
            weights[f"{layer}.self_attn.attn._{scale}_scale"] = np.ones((), np.float32)
    folder.mkdir(exist_ok=True)
    shutil.copy(model / "config.json", folder)
    pattern = model.name + "-{rank}-{part}.safetensors"
    save_file(weights, folder / pattern.format(rank=0, part=0))
    return pattern


def write_tokenizer(folder: Path) -> Path:
    """Each token is a word."""
    words = Tokenizer(models.WordLevel({f"w{token}": token for token in range(VOCABULARY)}, "w0"))
    words.pre_tokenizer = pre_tokenizers.WhitespaceSplit()
    words.save(str(folder / "tokenizer.json"))
    config = {"tokenizer_class": "PreTrainedTokenizerFast"}
    (folder / "tokenizer_config.json").write_text(json.dumps(config))
    return folder


def write_adapter(folder: Path, seed: int) -> Path:
    """A LoRA on the projection of values, so that it changes the KV cache."""
    matrix, weights = matrices(seed), {}
    for layer in range(LAYERS):
        name = f"base_model.model.model.layers.{layer}.self_attn.v_proj"
        weights[f"{name}.lora_A.weight"] = matrix(_RANK, HIDDEN)
        weights[f"{name}.lora_B.weight"] = matrix(_KV_WIDTH, _RANK)
    config = {"peft_type": "LORA", "r": _RANK, "lora_alpha": _RANK, "target_modules": ["v_proj"]}
    folder.mkdir(exist_ok=True)
    (folder / "adapter_config.json").write_text(json.dumps(config))
    save_file(weights, folder / "adapter_model.safetensors")
    return folder
