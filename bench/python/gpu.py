"""Times the vLLM connector's loads and saves of one prefix, and checks every byte. See docs/gpu.md.

It needs no vLLM. Without a GPU the same code runs on the CPU, with a shorter model and prefix.
"""

import argparse
import random
import statistics
import time
import uuid
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import ExitStack, closing

import torch

from harness import MIB, PATIENCE, Cluster
from llama_8b import PAGE_BYTES, PAGE_TOKENS, Model
from poolkv.integrations._cache import BlockCache
from poolkv.integrations._paged import Mover, Outcome, Value
from poolkv.integrations._paged.device import Device

VALUE_BYTES = 4 * MIB  # As the connector chooses.
UNUSED = 0xA5  # In every page that nothing should have written.
TO_DEVICE, TO_HOST, PREFILL = "pinned copy to the device", "pinned copy to the host", "prefill"


class Bench:
    def __init__(self, flags: argparse.Namespace, cluster: Cluster) -> None:
        self.seconds: dict[str, list[float]] = defaultdict(list)
        self.device = Device(torch.device(flags.device))
        self.prefix_pages = flags.tokens // PAGE_TOKENS
        self.prefix_bytes = self.prefix_pages * flags.layers * PAGE_BYTES
        # Far more pages than one prefix, so that those which it gets are strewn about.
        shape = (flags.layers, 8 * self.prefix_pages, PAGE_BYTES)
        self.cache = torch.empty(shape, dtype=torch.uint8, device=self.device.where)
        self._pinned = self.device.pinned(self.prefix_bytes).zero_()
        self._model = Model(flags.layers, self.device.where)
        self._store = cluster.connect(0)

    def time_yardsticks(self) -> None:
        room = self.cache.view(-1)[: self.prefix_bytes]
        self._time(TO_DEVICE, lambda: room.copy_(self._pinned, non_blocking=True))
        self._time(TO_HOST, lambda: self._pinned.copy_(room, non_blocking=True))
        pages = self._index(self._clear()[0])
        self._time(PREFILL, lambda: self._model.prefill(self.cache, pages))

    def time_path(self, path: str, here: Mover, elsewhere: Mover) -> None:
        name = uuid.uuid4().hex
        values = self._values(name, pages := self._clear()[0])
        self._model.prefill(self.cache, self._index(pages))
        # The prefill is still running, so a save that did not wait for it would fail the checks.
        self._note(f"{path}: save", here.save(values))
        right = self.cache[:, pages]
        self._check_pool(values)
        for what, mover in (("this owner", here), ("another owner", elsewhere)):
            pages = self._clear()[0]
            self._note(f"{path}: load, {what}", mover.load(self._values(name, pages)))
            self._check_cache(pages, right, [])

        pages, others = self._clear()
        index = self._index(others)
        load = here.load(self._values(name, pages))
        self._time(f"{path}: prefill beside a load", lambda: self._model.prefill(self.cache, index))
        self._note(f"{path}: load beside a prefill", load)
        self._check_cache(pages, right, others)
        self._store.delete_many([b"\0" + value.key for value in values], timeout=PATIENCE)

    def _clear(self) -> tuple[list[int], list[int]]:
        """Gives pages for two prefixes."""
        self.cache.fill_(UNUSED)
        pages = random.sample(range(self.cache.shape[1]), 2 * self.prefix_pages)
        return pages[::2], pages[1::2]

    def _index(self, pages: list[int]) -> torch.Tensor:
        return torch.tensor(pages, device=self.device.where)

    def _values(self, name: str, pages: list[int]) -> list[Value]:
        count = max(1, VALUE_BYTES // (len(self.cache) * PAGE_BYTES))
        firsts = range(0, len(pages), count)
        return [Value(f"{name}/{each}".encode(), 0, pages[each : each + count]) for each in firsts]

    def _time(self, what: str, work: Callable[[], object]) -> None:
        self.device.fence().synchronize()
        began = time.perf_counter()
        work()
        self.device.fence().synchronize()
        self.seconds[what].append(time.perf_counter() - began)

    def _note(self, what: str, transfer: Future[Outcome]) -> None:
        outcome = transfer.result()
        assert outcome.moved_bytes == self.prefix_bytes, f"{what}: {outcome}"
        self.seconds[what].append(outcome.seconds)

    def _check_pool(self, values: list[Value]) -> None:
        for value in values:
            with self._store.get(b"\0" + value.key, timeout=PATIENCE) as view:
                right = self.cache[:, value.pages].flatten().cpu()
                assert torch.equal(torch.from_dlpack(view), right), "a wrong value was saved"

    def _check_cache(self, pages: list[int], right: torch.Tensor, others: list[int]) -> None:
        assert torch.equal(self.cache[:, pages], right), "a wrong page was loaded"
        self.cache[:, pages + others] = UNUSED
        assert all((layer == UNUSED).all() for layer in self.cache), "another page was written"


def report(bench: Bench) -> None:
    """Each ratio is of times from the same run. The first run, which warms up, is left out."""
    runs = {what: seconds[1:] for what, seconds in bench.seconds.items()}
    print("| | ms: median (range) | GB/s | Of a pinned copy's rate | Of a prefill's time |")
    print("|---|---|---|---|---|")

    def ratio(above: list[float], below: list[float]) -> str:
        return f"{statistics.median(a / b for a, b in zip(above, below, strict=True)):.0%}"

    for what, seconds in runs.items():
        median = statistics.median(seconds)
        times = f"{median * 1e3:.1f} ({min(seconds) * 1e3:.1f} to {max(seconds) * 1e3:.1f})"
        yardstick = runs[TO_HOST if what.endswith(("save", "host")) else TO_DEVICE]
        rates = [f"{bench.prefix_bytes / median / 1e9:.1f}", ratio(yardstick, seconds)]
        if what.rpartition(": ")[2].startswith(PREFILL):
            rates = ["", ""]
        print("|", " | ".join([what, times, *rates, ratio(seconds, runs[PREFILL])]), "|")


def parse_flags() -> argparse.Namespace:
    has_gpu = torch.cuda.is_available()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", default="cuda:0" if has_gpu else "cpu")
    parser.add_argument("--layers", type=int, default=32 if has_gpu else 4)
    parser.add_argument("--tokens", type=int, default=8192 if has_gpu else 2048)
    parser.add_argument("--threads", type=int, default=8, help="the connector's setting")
    parser.add_argument("--replicas", type=int, default=2)
    parser.add_argument("--runs", type=int, default=5)
    return parser.parse_args()


@torch.inference_mode()
def main() -> None:
    flags = parse_flags()
    prefix_mib = flags.tokens // PAGE_TOKENS * flags.layers * PAGE_BYTES // MIB
    where = flags.device
    if where.startswith("cuda"):
        torch.cuda.set_device(where)
        where = torch.cuda.get_device_name()
    print(f"{where}: {flags.tokens} tokens in {flags.layers} layers, which is {prefix_mib} MiB\n")
    with ExitStack() as stack:
        shape = {"replicas": flags.replicas, "pool_mib": max(128, 3 * prefix_mib)}
        cluster = stack.enter_context(closing(Cluster(**shape)))
        bench = Bench(flags, cluster)

        def mover(owner: int, staging: bool) -> Mover:
            store = BlockCache(cluster.owners[owner].socket, "", PATIENCE, PATIENCE)
            stack.callback(store.close)
            made = Mover(store, [list(bench.cache)], flags.threads, staging, bench.device)
            return stack.enter_context(closing(made))

        paths = {"staged": True, "no staging": False}
        movers = {path: (mover(0, staging), mover(3, staging)) for path, staging in paths.items()}
        for _ in range(1 + flags.runs):
            bench.time_yardsticks()
            for path, (here, elsewhere) in movers.items():
                bench.time_path(path, here, elsewhere)
    report(bench)
    print("\nEvery byte was right.")


if __name__ == "__main__":
    main()
