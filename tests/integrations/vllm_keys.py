"""What a real server calls a prompt's blocks, worked out apart from it."""

import re

from vllm.utils.hashing import sha256
from vllm.v1.core import kv_cache_utils

import poolkv
from vllm_servers import Server

BLOCK_TOKENS = 128


def keys_of(server: Server, tokens: list[int], store: poolkv.Client) -> list[bytes]:
    """Of each chunk, which is two of vLLM's blocks."""
    prefix = re.search(r"poolkv's keys begin with (\S+)", server.log())[1].encode()
    kv_cache_utils.init_none_hash(sha256)
    hashes = [None]
    for end in range(BLOCK_TOKENS, len(tokens) + 1, BLOCK_TOKENS):
        block = tokens[end - BLOCK_TOKENS : end]
        hashes.append(kv_cache_utils.hash_block_tokens(sha256, hashes[-1], block))
    namespace = store.namespace.encode()
    chunks = hashes[2::2]
    return store.tagged_keys(
        [b"%b\0%b/%b/0/0.0/0" % (namespace, prefix, each) for each in chunks],
        [chunks[poolkv.tag_index(index)][:8] for index in range(len(chunks))],
    )
