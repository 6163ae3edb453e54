"""One process computes a long prompt and saves its KV blocks. Another, on another owner, restores
them and generates the same tokens. Needs `torch` and `transformers`, and no GPU or download.

    build/bin/poolkv up --dir /tmp/demo --detach
    python examples/llama_prefix.py /tmp/demo/o0.sock /tmp/demo/o3.sock
"""

import argparse
import hashlib
import multiprocessing
import random
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

import torch
from transformers import DynamicCache, LlamaConfig, LlamaForCausalLM

import poolkv

BLOCK_TOKENS = 256
NEW_TOKENS = 16
CONFIG = LlamaConfig(
    vocab_size=4096,
    hidden_size=512,
    intermediate_size=1376,
    num_hidden_layers=4,
    num_attention_heads=8,
    num_key_value_heads=2,
    max_position_embeddings=32768,
    initializer_range=0.1,  # Large enough that the tokens depend on the whole prompt.
)
# Layers, keys and values, heads, tokens, width: 1 MiB of float32.
BLOCK_SHAPE = (
    CONFIG.num_hidden_layers,
    2,
    CONFIG.num_key_value_heads,
    BLOCK_TOKENS,
    CONFIG.head_dim,
)


@dataclass
class Answer:
    tokens: list[int]
    restored_blocks: int
    seconds_to_first_token: float


def block_names(prompt: list[int]) -> list[bytes]:
    """Each name covers all the tokens up to its block's end. The last token is always computed."""
    chain = hashlib.sha256(CONFIG.to_json_string().encode())
    names = []
    for end in range(BLOCK_TOKENS, len(prompt), BLOCK_TOKENS):
        chain.update(repr(prompt[end - BLOCK_TOKENS : end]).encode())
        names.append(chain.digest())
    return names


def restore(store: poolkv.Client, keys: list[bytes]) -> DynamicCache:
    cache = DynamicCache(config=CONFIG)
    # These tensors are the pool's own memory, and `cat` makes the one copy.
    views = store.restore(keys)
    blocks = [torch.from_dlpack(view).view(torch.float32).view(BLOCK_SHAPE) for view in views]
    if blocks:
        for index, layer in enumerate(torch.cat(blocks, dim=3)):
            cache.update(layer[0:1], layer[1:2], index)
    return cache


def save(store: poolkv.Client, keys: list[bytes], cache: DynamicCache, first_block: int) -> None:
    """Gathers each block in a slot."""
    sizes = [torch.Size(BLOCK_SHAPE).numel() * torch.float32.itemsize] * len(keys[first_block:])
    slots = store.reserve_many(keys[first_block:], sizes)
    for block, slot in enumerate(slots, start=first_block):
        if isinstance(slot, poolkv.Error):
            raise slot
        fill(slot, cache, slice(block * BLOCK_TOKENS, (block + 1) * BLOCK_TOKENS))
    for error in store.commit_many(slots, if_absent=True):
        if error:
            raise error


def fill(slot: poolkv.Slot, cache: DynamicCache, tokens: slice) -> None:
    block = torch.from_dlpack(slot).view(torch.float32).view(BLOCK_SHAPE)
    for target, layer in zip(block, cache.layers, strict=True):
        target[0] = layer.keys[0, :, tokens]
        target[1] = layer.values[0, :, tokens]


def next_token(model: LlamaForCausalLM, tokens: list[int], cache: DynamicCache) -> int:
    output = model(torch.tensor([tokens]), cache=cache, logits_to_keep=1)
    return int(output.logits[0, -1].argmax())


@torch.inference_mode()
def serve(socket: str, prompt: list[int]) -> Answer:
    torch.set_num_threads(min(8, torch.get_num_threads()))
    torch.manual_seed(0)
    model = LlamaForCausalLM(CONFIG).eval()
    next_token(model, prompt[:BLOCK_TOKENS], DynamicCache(config=CONFIG))  # Warms PyTorch up.

    with poolkv.connect(socket) as store:
        start = time.perf_counter()
        keys = store.chain_keys(block_names(prompt))
        cache = restore(store, keys)
        restored_tokens = cache.get_seq_length()
        tokens = [next_token(model, prompt[restored_tokens:], cache)]
        seconds = time.perf_counter() - start

        while len(tokens) < NEW_TOKENS:
            tokens.append(next_token(model, tokens[-1:], cache))
        save(store, keys, cache, restored_tokens // BLOCK_TOKENS)
    return Answer(tokens, restored_tokens // BLOCK_TOKENS, seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sockets", nargs=2, help="two owners' sockets")
    parser.add_argument("--tokens", type=int, default=4100, help="the prompt's length")
    parser.add_argument("--seed", type=int, help="of the prompt; by default it is a new one")
    options = parser.parse_args()
    prompt = random.Random(options.seed).choices(range(CONFIG.vocab_size), k=options.tokens)

    answers = []
    for socket, label in zip(options.sockets, ("without poolkv", "with poolkv"), strict=True):
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
            answer = process.submit(serve, socket, prompt).result()
        print(
            f"{label:>14}: first token after {answer.seconds_to_first_token * 1000:7.1f} ms, "
            f"{answer.restored_blocks} blocks restored, tokens {answer.tokens}"
        )
        answers.append(answer)

    if answers[0].tokens != answers[1].tokens:
        raise SystemExit("the tokens differ")
    print("the tokens are the same")


if __name__ == "__main__":
    main()
