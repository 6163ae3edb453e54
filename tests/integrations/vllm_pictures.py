"""A tiny Qwen2.5-VL with seeded random weights, and chats with it about pictures."""

import base64
import io
import json

import numpy as np
import torch
import transformers
from PIL import Image
from tokenizers import pre_tokenizers

from vllm_servers import Answer

FLAGS = ["--no-skip-tokenizer-init", "--max-model-len", 1024, "--max-num-batched-tokens", 1024]

_MARKS = {
    "image_token": "<|image_pad|>",
    "video_token": "<|video_pad|>",
    "vision_start_token": "<|vision_start|>",
    "vision_end_token": "<|vision_end|>",
}
_TOKENS = [*sorted(pre_tokenizers.ByteLevel.alphabet()), "<|endoftext|>", *_MARKS.values()]
_TEMPLATE = (
    "{% for message in messages %}{% for part in message['content'] %}"
    "{% if part['type'] == 'text' %}{{ part['text'] }}"
    "{% else %}<|vision_start|><|{{ part['type'] }}_pad|><|vision_end|>"
    "{% endif %}{% endfor %}{% endfor %}"
)


def write_qwen2_5_vl(folder, seed=0):
    vocabulary = {token: number for number, token in enumerate(_TOKENS)}
    size = {"shortest_edge": 56 * 56, "longest_edge": 448 * 448}
    transformers.Qwen2_5_VLProcessor(
        image_processor=transformers.Qwen2VLImageProcessor(size=size),
        video_processor=transformers.Qwen2VLVideoProcessor(size=size),
        tokenizer=transformers.Qwen2Tokenizer(vocabulary, [], extra_special_tokens=_MARKS),
        chat_template=_TEMPLATE,
    ).save_pretrained(folder)
    sight = {"depth": 1, "hidden_size": 64, "intermediate_size": 64, "num_heads": 1}
    text = {"vocab_size": len(_TOKENS), "hidden_size": 256, "intermediate_size": 256}
    text |= {"num_hidden_layers": 2, "num_attention_heads": 4, "num_key_value_heads": 2}
    text |= {"max_position_embeddings": 2048, "initializer_range": 0.1}
    rope = {"rope_type": "default", "rope_theta": 1e4, "mrope_section": [8, 12, 12]}
    config = transformers.Qwen2_5_VLConfig(
        vision_config=sight | {"out_hidden_size": 256, "fullatt_block_indexes": [0]},
        text_config=text | {"rope_parameters": rope, "bos_token_id": 256, "eos_token_id": 256},
        **{f"{name}_id": vocabulary[token] for name, token in _MARKS.items()},
    )
    torch.manual_seed(seed)
    transformers.Qwen2_5_VLForConditionalGeneration(config).save_pretrained(folder)
    return folder


def picture(seed):
    """A PNG file's bytes. It takes 256 tokens."""
    colors = np.random.default_rng(seed).integers(0, 255, (4, 4, 3), np.uint8)
    Image.fromarray(colors).resize((448, 448)).save(file := io.BytesIO(), "PNG")
    return file.getvalue()


def blank(width, height):
    Image.new("RGB", (width, height), "white").save(file := io.BytesIO(), "PNG")
    return file.getvalue()


def url_of(png):
    return "data:image/png;base64," + base64.b64encode(png).decode()


def chat_about(*pngs, uuid=None, text="What is this?"):
    named = {"uuid": uuid} if uuid else {}
    content = [{"type": "image_url", "image_url": {"url": url_of(png)}} | named for png in pngs]
    messages = [{"role": "user", "content": [*content, {"type": "text", "text": text}]}]
    return {"model": "model", "messages": messages, "max_tokens": 8, "temperature": 0}


def chat(server, png, uuid=None, text="What is this?", **options):
    body = chat_about(png, uuid=uuid, text=text)
    body |= {"ignore_eos": True, "logprobs": True, "return_token_ids": True}
    reply = json.loads(server.call("/v1/chat/completions", body | options))
    choice, details = reply["choices"][0], reply["usage"]["prompt_tokens_details"] or {}
    logprobs = [each["logprob"] for each in choice["logprobs"]["content"]]
    return Answer(choice["token_ids"], logprobs, 0, details.get("cached_tokens", 0))
