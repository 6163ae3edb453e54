"""Which owners mirror a fleet's shards, and whom an owner's reads have asked."""

from collections.abc import Callable

from harness import Node, metric, wait_until


def serving(status: dict) -> dict[str, list[str]]:
    """By shard."""
    return {
        shard: [mirror["name"] for mirror in mirrors if mirror["state"] == "serving"]
        for shard, mirrors in status["mirrors"].items()
    }


def await_mirrors(status: Callable[[], dict], count: int = 2) -> dict[str, list[str]]:
    """Waits until every shard has so many, and returns them."""
    found: dict[str, list[str]] = {}

    def are_complete() -> bool:
        latest = status()
        found.update(serving(latest))
        return latest["healthy"] and all(len(names) == count for names in found.values())

    wait_until(are_complete, f"every shard has {count} mirrors")
    return found


def keys_asked_of_masters(owner: Node) -> float:
    """For its workers' reads and saves."""
    kinds = ("probe", "read")
    return sum(metric(owner, f'shard_requests_total{{kind="{kind}"}}') for kind in kinds)
