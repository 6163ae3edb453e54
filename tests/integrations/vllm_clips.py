"""A tiny model that takes a video together with its sound, and an engine that is shown clips."""

import json
import sys
from pathlib import Path

import numpy as np
import torch
import transformers
from safetensors.torch import save_file
from tokenizers import pre_tokenizers
from vllm_in_process import SAMPLING, start

MARKS = {
    "image_token": "<|IMAGE|>",
    "video_token": "<|VIDEO|>",
    "audio_token": "<|AUDIO|>",
    "vision_bos_token": "<|vision_bos|>",
    "vision_eos_token": "<|vision_eos|>",
    "audio_bos_token": "<|audio_bos|>",
    "audio_eos_token": "<|audio_eos|>",
}
TOKENS = [*sorted(pre_tokenizers.ByteLevel.alphabet()), "<|endoftext|>", *MARKS.values()]
SAMPLES = 4 * 16000
TEXT = "Words." * 100


def write_processor(folder: Path) -> None:
    vocabulary = {token: number for number, token in enumerate(TOKENS)}
    size = {"shortest_edge": 56 * 56, "longest_edge": 224 * 224}
    transformers.Qwen2_5OmniProcessor(
        transformers.Qwen2VLImageProcessor(size=size),
        transformers.Qwen2VLVideoProcessor(size=size),
        transformers.WhisperFeatureExtractor(feature_size=128, chunk_length=10),
        transformers.Qwen2Tokenizer(vocab=vocabulary, merges=[], extra_special_tokens=MARKS),
        chat_template="unused",
    ).save_pretrained(folder)


def write_model(folder: Path) -> None:
    number = {name: TOKENS.index(token) for name, token in MARKS.items()}
    sound = {"d_model": 64, "encoder_layers": 1, "encoder_attention_heads": 1}
    sight = {"depth": 1, "hidden_size": 64, "intermediate_size": 64, "num_heads": 1}
    text = {"vocab_size": 1024, "hidden_size": 256, "intermediate_size": 256}
    layers = {"num_hidden_layers": 2, "num_attention_heads": 4, "num_key_value_heads": 2}
    rope = {"rope_type": "default", "rope_theta": 1e4, "mrope_section": [8, 12, 12]}
    thinker = {
        "audio_config": sound | {"encoder_ffn_dim": 64, "output_dim": 256},
        "vision_config": sight | {"out_hidden_size": 256, "fullatt_block_indexes": [0]},
        "text_config": text | layers | {"max_position_embeddings": 2048, "rope_parameters": rope},
        "audio_token_index": number["audio_token"],
        "image_token_index": number["image_token"],
        "video_token_index": number["video_token"],
        "audio_start_token_id": number["audio_bos_token"],
        "audio_end_token_id": number["audio_eos_token"],
        "vision_start_token_id": number["vision_bos_token"],
        "vision_end_token_id": number["vision_eos_token"],
    }
    config = transformers.Qwen2_5OmniConfig(
        thinker_config=thinker, enable_audio_output=False, architectures=["Qwen2_5OmniModel"]
    )
    config.save_pretrained(folder)
    torch.manual_seed(0)
    model = transformers.Qwen2_5OmniThinkerForConditionalGeneration(config.thinker_config)
    weights = {f"thinker.{name}": each.clone() for name, each in model.state_dict().items()}
    save_file(weights, folder / "model.safetensors")


def clip(video: int, sound: int) -> dict:
    frames = np.random.default_rng(video).integers(0, 255, (8, 4, 4, 3), np.uint8)
    return {
        "prompt": "Watch this. <|vision_bos|><|VIDEO|><|vision_eos|> What happens in it?",
        "multi_modal_data": {
            "video": frames.repeat(56, 1).repeat(56, 2),
            "audio": np.sin(np.arange(SAMPLES) * sound / 20).astype(np.float32),
        },
        "mm_processor_kwargs": {"use_audio_in_video": True},
    }


def show(folder: Path, transfer: str, clips: list[list[int]]) -> list[int]:
    """Gives the cached tokens of each, and then twice of a text. None are from vLLM's own cache."""
    write_processor(folder)
    write_model(folder)
    sizes = {"max_model_len": 1024, "max_num_batched_tokens": 1024, "max_num_seqs": 2}
    inputs = {"skip_mm_profiling": True, "limit_mm_per_prompt": {"image": 0}}
    inputs["mm_processor_cache_gb"] = 0  # It fails on a known sound with a new video.
    engine = start(str(folder), transfer, skip_tokenizer_init=False, **sizes, **inputs)
    cached = []
    for prompt in [*(clip(*each) for each in clips), TEXT, TEXT]:
        (reply,) = engine.generate(prompt, SAMPLING)
        cached.append(reply.num_cached_tokens)
        assert engine.reset_prefix_cache()  # It waits for the saves.
    return cached


if __name__ == "__main__":
    folder, transfer, clips = sys.argv[1:]
    Path(folder, "cached").write_text(json.dumps(show(Path(folder), transfer, json.loads(clips))))
