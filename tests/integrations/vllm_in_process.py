"""An engine in its caller's process, as trainers use it. It takes no step after `generate`."""

import json
import sys

from vllm import LLM, SamplingParams
from vllm.config import KVTransferConfig

from random_model import prompt


def main(model: str, transfer: str) -> None:
    engine = LLM(
        model,
        skip_tokenizer_init=True,
        enforce_eager=True,
        dtype="float32",
        gpu_memory_utilization=0.01,
        kv_cache_memory_bytes=64 << 20,
        kv_transfer_config=KVTransferConfig(**json.loads(transfer)),
    )

    def generate(seed):
        sampling = SamplingParams(max_tokens=1, temperature=0, detokenize=False)
        (reply,) = engine.generate({"prompt_token_ids": prompt(seed, 600)}, sampling)
        return reply.num_cached_tokens, reply.outputs[0].token_ids

    _, tokens = generate("before a reset")
    watcher = engine.llm_engine.engine_core.engine_core.scheduler.poolkv_watcher
    assert watcher.quarantine.is_empty(), "its saves wait for a step that may never come"
    assert engine.reset_prefix_cache()
    assert generate("before a reset") == (512, tokens)
    _, tokens = generate("before a sleep")
    engine.sleep()
    engine.wake_up()
    assert generate("before a sleep") == (512, tokens)


if __name__ == "__main__":
    main(*sys.argv[1:])
