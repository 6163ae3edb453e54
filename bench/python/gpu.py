"""Times the vLLM connector's loads and saves of one prefix, and checks every byte.

See README.md.

It needs no vLLM. Without a GPU the same code runs on the CPU, with a smaller cache and prefix.
"""

import argparse
import random
import statistics
import time
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import ExitStack, closing, contextmanager

import torch

from harness import KIB, MIB, PATIENCE, Cluster
from poolkv.integrations._cache import BlockCache, Deadline
from poolkv.integrations.paged import Mover, Value
from poolkv.integrations.paged.device import Device

# As for Llama 3 with 8 billion parameters.
PAGE_TOKENS = 16
PAGE_BYTES = 64 * KIB
VALUE_BYTES = 4 * MIB

UNUSED = 0xA5  # In every page that nothing should have written.
AIM = 0.8
TO_DEVICE, TO_HOST = "Pinned copy to the device", "Pinned copy to the host"
LOCAL_LOAD = "Load from this owner"


class Bench:
    def __init__(self, flags: argparse.Namespace, here: BlockCache, elsewhere: BlockCache) -> None:
        self.seconds: dict[str, list[float]] = defaultdict(list)
        self._device = device = Device(torch.device(flags.device))
        self._prefix_pages = flags.tokens // PAGE_TOKENS
        # Far more pages than one prefix, so that those which it gets are strewn about.
        shape = (flags.layers, 8 * self._prefix_pages, PAGE_BYTES)
        self._cache = torch.empty(shape, dtype=torch.uint8, device=device.where)
        self._pinned = device.pinned(prefix_bytes(flags)).zero_()
        self._matrix = torch.randn(128 * flags.layers, 128 * flags.layers, device=device.where)
        self._store = here
        self._here = Mover(here, [list(self._cache)], flags.threads, device)
        self._elsewhere = Mover(elsewhere, [list(self._cache)], flags.threads, device)

    def close(self) -> None:
        self._here.close()
        self._elsewhere.close()

    def time_yardsticks(self) -> None:
        room = self._cache.view(-1)[: len(self._pinned)]
        with self._timing(TO_DEVICE):
            room.copy_(self._pinned, non_blocking=True)
        with self._timing(TO_HOST):
            self._pinned.copy_(room, non_blocking=True)
        with self._timing("Step alone"):
            self._step()

    def time_transfers(self) -> None:
        name, pages = uuid.uuid4().hex, self._clear()
        right = self._cache[:, pages].random_(256)
        self._cache[:, pages] = right
        saved = self._values(name, pages)
        self._time("Save", self._here.save, saved)
        self._check_pool(saved)
        for what, mover in ((LOCAL_LOAD, self._here), ("Load from another", self._elsewhere)):
            self._time(what, mover.load, self._values(name, pages := self._clear()))
            self._check_cache(pages, right)

        load = self._here.load(self._values(name, pages := self._clear()))
        with self._timing("Step beside a load"):
            self._step()
        assert not load.result(), "a value was not loaded"
        self._check_cache(pages, right)
        self._store.delete([value.name for value in saved], Deadline(PATIENCE))

    def _step(self) -> None:
        """Keeps all of the device's cores busy, as a prefill does."""
        for _ in self._cache:
            torch.mm(self._matrix, self._matrix)

    def _clear(self) -> list[int]:
        """Gives pages for a prefix."""
        self._cache.fill_(UNUSED)
        return random.sample(range(self._cache.shape[1]), self._prefix_pages)

    def _values(self, name: str, pages: list[int]) -> list[Value]:
        count = max(1, VALUE_BYTES // (len(self._cache) * PAGE_BYTES))
        firsts = range(0, len(pages), count)
        return [Value(f"{name}/{each}".encode(), 0, pages[each : each + count]) for each in firsts]

    @contextmanager
    def _timing(self, what: str) -> Iterator[None]:
        self._device.fence().synchronize()
        began = time.perf_counter()
        yield
        self._device.fence().synchronize()
        self.seconds[what].append(time.perf_counter() - began)

    def _time(self, what: str, move: Callable[[list[Value]], Future], values: list[Value]) -> None:
        with self._timing(what):
            rest = move(values).result()
        assert not rest, f"{what}: {len(rest)} values were not moved"

    def _check_pool(self, values: list[Value]) -> None:
        for value in values:
            right = self._cache[:, value.pages].flatten().cpu()
            found = torch.zeros_like(right)
            self._store.load([value.name], [[found.numpy().data]], Deadline(PATIENCE))
            assert torch.equal(found, right), "a wrong value was saved"

    def _check_cache(self, pages: list[int], right: torch.Tensor) -> None:
        assert torch.equal(self._cache[:, pages], right), "a wrong page was loaded"
        self._cache[:, pages] = UNUSED
        assert all((layer == UNUSED).all() for layer in self._cache), "another page was written"


def prefix_bytes(flags: argparse.Namespace) -> int:
    return flags.tokens // PAGE_TOKENS * flags.layers * PAGE_BYTES


def report(runs: dict[str, list[float]], size: int) -> None:
    def share_of_pinned(what: str) -> float:
        pinned = runs[TO_HOST if what in ("Save", TO_HOST) else TO_DEVICE]
        return statistics.median(a / b for a, b in zip(pinned, runs[what], strict=True))

    print("| | ms: median (range) | GB/s | Of a pinned copy's rate |\n|---|---|---|---|")
    for what, seconds in runs.items():
        median = statistics.median(seconds)
        times = f"{median * 1e3:.1f} ({min(seconds) * 1e3:.1f}-{max(seconds) * 1e3:.1f})"
        rates = f"{size / median / 1e9:.1f} | {share_of_pinned(what):.0%}"
        print(f"| {what} | {times} | {'|' if what.startswith('Step') else rates} |")
    verdict = "meets" if share_of_pinned(LOCAL_LOAD) >= AIM else "misses"
    print(f"\nEvery byte was right. A load from this owner {verdict} the aim of {AIM:.0%}.")


def parse_flags() -> argparse.Namespace:
    has_gpu = torch.cuda.is_available()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", default="cuda:0" if has_gpu else "cpu")
    parser.add_argument("--layers", type=int, default=32 if has_gpu else 4)
    parser.add_argument("--tokens", type=int, default=16384 if has_gpu else 8192)
    parser.add_argument("--threads", type=int, default=8, help="the connector's setting")
    parser.add_argument("--runs", type=int, default=5)
    flags = parser.parse_args()
    if min(flags.layers, flags.threads, flags.runs, flags.tokens // PAGE_TOKENS) < 1:
        parser.error(f"each number must be at least 1, and --tokens at least {PAGE_TOKENS}")
    return flags


@torch.inference_mode()
def main() -> None:
    flags = parse_flags()
    size, where = prefix_bytes(flags), "No GPU, so these rates say nothing of one"
    if flags.device != "cpu":
        torch.cuda.set_device(flags.device)
        where = torch.cuda.get_device_name()
    print(f"{where}: {flags.tokens} tokens in {flags.layers} layers, or {size // MIB} MiB\n")
    with ExitStack() as stack:
        cluster = stack.enter_context(closing(Cluster(pool_mib=max(128, 3 * size // MIB))))
        stores = [
            stack.enter_context(closing(BlockCache(owner.socket, timeout=PATIENCE)))
            for owner in (cluster.owners[0], cluster.owners[-1])
        ]
        bench = stack.enter_context(closing(Bench(flags, *stores)))
        for _ in range(1 + flags.runs):  # The first warms up.
            bench.time_yardsticks()
            bench.time_transfers()
    report({what: seconds[1:] for what, seconds in bench.seconds.items()}, size)


if __name__ == "__main__":
    main()
