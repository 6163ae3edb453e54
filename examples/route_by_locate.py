"""Sends each turn of some conversations to a host, at random and then by `locate`.

build/bin/poolkv up --dir /tmp/demo --owners 8 --detach
.venv/bin/python examples/route_by_locate.py /tmp/demo
"""

import json
import random
import sys
import uuid
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import poolkv

CONVERSATIONS, TURNS, BLOCKS_IN_A_TURN = 32, 4, 6
BLOCK = bytes(16 * 1024)

Route = Callable[[list[str], Counter[str]], str]  # Takes a prompt's keys, and each host's load.


def at_random(keys: list[str], loads: Counter[str]) -> str:
    return random.choice([*loads])


def by_locate(router: poolkv.Client, keys: list[str], loads: Counter[str]) -> str:
    held: dict[str, int] = {}
    with suppress(poolkv.Retry):  # A request must go somewhere in any case.
        held = router.locate(keys)
    # Without a limit, the holders of the system prompt would get every conversation.
    limit = 1.25 * loads.total() / len(loads) + 1
    hosts = [host for host, load in loads.items() if load < limit]
    return max(hosts, key=lambda host: (held.get(host, 0), -loads[host]))


def serve(store: poolkv.Client, keys: list[str]) -> list[bool]:
    """As an engine would. Gives, for each block that it could restore, whether it was local."""
    hits = []
    with suppress(poolkv.Retry):
        for view in store.restore(keys):
            with view:
                hits.append(view.was_local)
    computed = keys[len(hits) :]
    store.save(computed, [BLOCK] * len(computed))
    return hits


def converse(hosts: dict[str, poolkv.Client], route: Route) -> str:
    run = uuid.uuid4()
    loads = Counter(dict.fromkeys(hosts, 0))
    hits = []
    for turn in range(1, TURNS + 1):
        for conversation in random.sample(range(CONVERSATIONS), CONVERSATIONS):
            keys = [f"{run}/system prompt"]
            keys += [f"{run}/{conversation}/{index}" for index in range(turn * BLOCKS_IN_A_TURN)]
            host = route(keys, loads)
            loads[host] += 1
            hits += serve(hosts[host], keys)
    busiest = max(loads.values()) / loads.total()
    return f"{sum(hits) / len(hits):.0%} of hits were local, and the busiest host had {busiest:.0%}"


def main() -> None:
    random.seed(1)
    owners = json.loads(Path(sys.argv[1], "cluster.json").read_text())["owners"]
    with ExitStack() as stack:
        hosts = {one["name"]: stack.enter_context(poolkv.connect(one["socket"])) for one in owners}
        router = hosts[owners[0]["name"]]  # Any owner can tell.
        print("at random:", converse(hosts, at_random))
        print("by locate:", converse(hosts, partial(by_locate, router)))


if __name__ == "__main__":
    main()
