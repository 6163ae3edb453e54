"""Small models with other kinds of layers than a Llama's, made by transformers from a seed."""

from pathlib import Path

import torch
import transformers

from random_model import HIDDEN, LAYERS, VOCABULARY

_SHAPE = {
    "vocab_size": VOCABULARY,
    "hidden_size": HIDDEN,
    "intermediate_size": 2 * HIDDEN,
    "num_hidden_layers": LAYERS,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "max_position_embeddings": 2048,
    "initializer_range": 0.08,
}


def _write(folder: Path, config: transformers.PretrainedConfig) -> Path:
    torch.manual_seed(0)
    model = transformers.AutoModelForCausalLM.from_config(config)
    for name, each in model.named_parameters():
        if name.endswith("A_log"):
            each.data.fill_(-6)  # A state fades slowly, so that a wrong one changes the output.
    model.save_pretrained(folder)
    return folder


def write_mamba(folder: Path) -> Path:
    config = transformers.GraniteMoeHybridConfig(
        layer_types=["mamba", "attention"] * (LAYERS // 2),
        num_local_experts=0,
        num_experts_per_tok=0,
        shared_intermediate_size=2 * HIDDEN,
        mamba_n_heads=8,
        mamba_d_head=64,
        mamba_d_state=32,
        **_SHAPE,
    )
    return _write(folder, config)


def write_qwen3_next(folder: Path) -> Path:
    config = transformers.Qwen3NextConfig(
        layer_types=["linear_attention", "full_attention"] * (LAYERS // 2),
        head_dim=64,
        linear_num_key_heads=2,
        linear_num_value_heads=2,
        num_experts=2,
        num_experts_per_tok=2,
        moe_intermediate_size=64,
        shared_expert_intermediate_size=64,
        **_SHAPE,
    )
    return _write(folder, config)


def write_qwen3_5(folder: Path) -> Path:
    config = transformers.Qwen3_5TextConfig(
        layer_types=["linear_attention"] * (LAYERS - 1) + ["full_attention"],
        head_dim=64,
        linear_num_key_heads=1,
        linear_num_value_heads=1,
        **_SHAPE,
    )
    return _write(folder, config)


def write_llama4(folder: Path) -> Path:
    """Its attention is local in three layers of four. Every layer's MLP is dense."""
    config = transformers.Llama4TextConfig(
        attention_chunk_size=384,
        use_qk_norm=False,  # Attention is sharp, so that a wrong block changes the output.
        head_dim=64,
        intermediate_size_mlp=2 * HIDDEN,
        interleave_moe_layer_step=LAYERS + 1,
        num_local_experts=2,
        **_SHAPE,
    )
    return _write(folder, config)


def write_latent(folder: Path) -> Path:
    """The CPU's kernel takes only DeepSeek's own sizes. Every layer's MLP is dense."""
    config = transformers.DeepseekV2Config(
        kv_lora_rank=512,
        qk_rope_head_dim=64,
        q_lora_rank=None,
        first_k_dense_replace=LAYERS,
        n_routed_experts=2,
        num_experts_per_tok=2,
        **_SHAPE | {"num_key_value_heads": 4},
    )
    return _write(folder, config)
