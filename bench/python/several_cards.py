"""Times one restore over one shaped link and over several, between network namespaces. Needs root.

PYTHONPATH=tests .venv/bin/python bench/python/several_cards.py

Every restore is of new values, which two other hosts hold, and every byte is checked. The first of
each fleet finds only the links that an idle fleet keeps.
"""

import argparse
import statistics
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing

import numpy as np
from cards import CardFleet

import poolkv
from harness import MIB, PATIENCE
from network import private_network

LINKS_ARE_WARM = 3  # Seconds.


def timed_restore(store: poolkv.Client, keys: list[str], blocks: np.ndarray, views: bool) -> float:
    room = np.ones_like(blocks)
    began = time.perf_counter()
    found = store.restore(keys, PATIENCE) if views else store.restore_into(keys, room, PATIENCE)
    seconds = time.perf_counter() - began
    assert len(found) == len(keys)
    for place, view in zip(room, found if views else [], strict=False):
        with view:
            place[:] = np.frombuffer(view, np.uint8)
    assert np.array_equal(room, blocks)
    return seconds


def rates(options: argparse.Namespace, cards: int) -> Iterator[tuple[float, float]]:
    """Of each save and its restore, in Gbit/s."""
    with private_network(), closing(CardFleet(options.layout)) as fleet, ExitStack() as stack:
        hosts = [fleet.add_host(cards, options.rate) for _ in range(3)]
        flags = ["--pool", f"{8 * options.mib + 256}MiB", "--cards", ",".join(hosts[0].cards)]
        owners = [fleet.owner_on(hosts[0], *flags, "--cache-only")]
        owners += [fleet.owner_on(host, *flags) for host in hosts[1:]]
        fleet.start_owners(owners)
        reader, writer = fleet.connect(owners[0]), fleet.connect(owners[1])
        time.sleep(LINKS_ARE_WARM)
        for round_ in range(options.rounds):
            if options.kill and cards > 1 and round_ == options.rounds // 2:
                stack.enter_context(hosts[0].dead(0, "silent"))
            shape = (options.mib // options.block_mib, options.block_mib * MIB)
            blocks = np.random.default_rng().integers(256, size=shape, dtype=np.uint8)
            keys = [f"{round_}/{block}" for block in range(len(blocks))]
            began = time.perf_counter()
            assert not any(writer.save(keys, blocks, PATIENCE))
            saved = time.perf_counter() - began
            restored = timed_restore(reader, keys, blocks, options.views)
            yield blocks.nbytes * 8e-9 / saved, blocks.nbytes * 8e-9 / restored


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layout", choices=["rails", "flat", "routed"], default="rails")
    parser.add_argument("--cards", type=int, default=4)
    parser.add_argument("--rate", default="1gbit", help="of each link, as tc writes it")
    parser.add_argument("--mib", type=int, default=128, help="of a restore")
    parser.add_argument("--block-mib", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=6)
    parser.add_argument("--views", action="store_true", help="through the pool, and not directly")
    parser.add_argument("--kill", action="store_true", help="a card of the reader's, at half time")
    options = parser.parse_args()
    medians = []
    for cards in (1, options.cards):
        saves, restores = zip(*rates(options, cards), strict=True)
        for what, each in (("saves", saves), ("restores", restores)):
            print(f"{cards} cards, {what}, Gbit/s:", *(f"{rate:.2f}" for rate in each))
        medians.append(statistics.median(restores))
    print(f"a restore gets {medians[1] / medians[0]:.2f} times one link's rate")


if __name__ == "__main__":
    main()
