"""What a cache costs when nothing hits, and what a hit from another server takes."""

import itertools
import random
import statistics
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from vllm_servers import Answer, Server

SAMPLES = 10
CHUNK_TOKENS = 256
SHORT_TOKENS = CHUNK_TOKENS + 4  # Just enough to save, so that a fixed cost shows the most.
CLIENTS = 4
ROUNDS = 4
HANDOVERS = 12
# LMCache's server writes to its store after it has answered vLLM, and tells nobody of the end.
SETTLE_SECONDS = 0.5

_seeds = itertools.count()


def new_prompt(length: int) -> list[int]:
    return random.Random(next(_seeds)).choices(range(100, 30_000), k=length)


def first_token_without_hits(server: Server, plain: Server) -> float:
    """As a share of the plain server's time. Each prompt comes as the last one is being saved."""

    def seconds(each: Server) -> float:
        prompts = [new_prompt(SHORT_TOKENS) for _ in range(SAMPLES)]
        return statistics.median(_first_token(each, prompt)[1] for prompt in prompts)

    return _ratio(seconds, server, plain)


def throughput_without_hits(server: Server, plain: Server) -> float:
    """As a share of the plain server's."""

    def rate(each: Server) -> float:
        prompts = [new_prompt(2 * SHORT_TOKENS) for _ in range(2 * CLIENTS)]
        began = time.perf_counter()
        with ThreadPoolExecutor(CLIENTS) as clients:
            answers = [*clients.map(each.complete, prompts, itertools.count(24, 4))]
        assert not any(answer.cached_tokens for answer in answers)
        return len(prompts) / (time.perf_counter() - began)

    return _ratio(rate, server, plain)


def first_token_of_anothers_prompt(first: Server, second: Server, length: int) -> float:
    """In seconds. A hit must give what the first server's own cache gives, to the bit."""
    times = []
    for _ in range(SAMPLES):
        prompt = new_prompt(length)
        first.complete(prompt, 1)
        own_hit = first.complete(prompt, 1)
        first.finish_saves_and_forget()
        time.sleep(SETTLE_SECONDS)
        answer, seconds = _first_token(second, prompt)
        assert answer == own_hit or answer.cached_tokens < own_hit.cached_tokens, "a wrong block"
        times.append(seconds)
    return statistics.median(times)


def first_token_of_own_prompt(plain: Server, length: int) -> float:
    """In seconds. No shared cache can do better: nothing is looked up, and nothing moves."""
    times = []
    for _ in range(SAMPLES):
        plain.complete(prompt := new_prompt(length), 1)
        time.sleep(SETTLE_SECONDS)
        times.append(_first_token(plain, prompt)[1])
    return statistics.median(times)


def handovers_that_hit(prefill: Server, decode: Server) -> int:
    """The decoder is asked as soon as the other answers, which is busy in half of the cases."""
    has_ended = threading.Event()

    def hand_over() -> bool:
        prompt = new_prompt(2 * SHORT_TOKENS)
        prefill.complete(prompt, 1, kv_transfer_params={"do_remote_decode": True})
        return decode.complete(prompt, 1).cached_tokens == 2 * CHUNK_TOKENS

    def keep_busy() -> None:
        while not has_ended.is_set():
            prefill.complete(new_prompt(10), 50)

    hits = sum(hand_over() for _ in range(HANDOVERS // 2))
    with ThreadPoolExecutor() as clients:
        others = [clients.submit(keep_busy) for _ in range(2)]
        try:
            hits += sum(hand_over() for _ in range(HANDOVERS // 2))
        finally:
            has_ended.set()
    for each in others:
        each.result()
    return hits


def _first_token(server: Server, prompt: list[int]) -> tuple[Answer, float]:
    began = time.perf_counter()
    return server.complete(prompt, 1), time.perf_counter() - began


def _ratio(measure: Callable[[Server], float], server: Server, plain: Server) -> float:
    """In turns, so that the machine's drift is the same for both."""

    def alone(each: Server) -> float:
        figure = measure(each)
        each.finish_saves_and_forget()
        return figure

    return statistics.median(alone(server) / alone(plain) for _ in range(ROUNDS))
