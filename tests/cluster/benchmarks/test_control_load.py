"""`poolkv-bench control` must ask as much of the masters as real owners do. Only counts compare."""

import json
import math
import random
import re
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

import poolkv
from harness import KIB, PATIENCE, Cluster, metric, output_of, wait_until

OWNERS, MASTERS = 12, 5
PREFIX, TAIL = 20, 5
REQUESTS = 400
BLOCK = bytes(64 * KIB)


def sent_by(cluster: Cluster) -> Counter[str]:
    counts: Counter[str] = Counter()
    for owner in cluster.owners:
        page = owner.fetch("/metrics")
        counts["call_frames"] += int(metric(owner, "master_call_frames_total"))
        for kind, count in re.findall(r'_shard_requests_total{kind="(\w+)"} (\d+)', page):
            counts[kind] += int(count)
        verdicts = re.findall(r"^poolkv_owner_mirror_verdicts_total\S* (\d+)", page, re.MULTILINE)
        counts["keys_for_mirrors"] += sum(map(int, verdicts))
    return counts


class Prompts:
    """Does what an engine does for each: `match`, `restore`, and `save` of the rest."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self._stores = cluster.connect_to_all()
        self._random = random.Random(1)
        self._saved = 0
        self.local_hits = 0

    def _save(self, store: poolkv.Client, count: int) -> None:
        store.save(self._next_keys(count), [BLOCK] * count, timeout=PATIENCE)
        self._saved += count

    def _next_keys(self, count: int) -> list[str]:
        return [str(key) for key in range(self._saved, self._saved + count)]

    def fill(self) -> None:
        for store in self._stores * 40:
            self._save(store, 8)

    def serve(self, requests: int, takes_views: bool) -> None:
        prefixes, tails = self._lengths(PREFIX, requests), self._lengths(TAIL - 1, requests)
        for prefix, tail in zip(prefixes, tails, strict=True):
            self._serve_one(prefix, 1 + tail, takes_views)

    def _lengths(self, mean: int, count: int) -> list[int]:
        """The quantiles of an exponential distribution, so that their mean is no matter of luck."""
        quantiles = [round(-mean * math.log((rank + 0.5) / count)) for rank in range(count)]
        return self._random.sample(quantiles, count)

    def _serve_one(self, prefix: int, tail: int, takes_views: bool) -> None:
        store = self._random.choice(self._stores)
        recent = range(self._saved - 1500, self._saved)
        keys = [str(key) for key in self._random.sample(recent, prefix)]
        store.match(keys + self._next_keys(tail), timeout=PATIENCE, exact=False)
        if takes_views:
            for view in store.restore(keys, timeout=PATIENCE):
                self.local_hits += view.was_local
                view.release()
        else:
            self.local_hits += sum(store.contains_locally(keys))
            store.restore_into(keys, [bytearray(len(BLOCK)) for _ in keys], timeout=PATIENCE)
        self._save(store, tail)


@pytest.fixture
def prompts() -> Iterator[Prompts]:
    with closing(Cluster(masters=MASTERS, owners=OWNERS, pool_mib=32)) as cluster:
        full = Prompts(cluster)
        full.fill()
        yield full


def control(folder: Path, *flags: object) -> dict:
    fleet = ["--owners", OWNERS, "--masters", MASTERS, "--threads", 1]
    path = folder / "report.json"
    output_of("poolkv-bench", "control", "--json", path, *fleet, *flags)
    return json.loads(path.read_text())


@pytest.mark.hogs_cores  # Owners that wait for a core put more requests into each frame.
@pytest.mark.parametrize("takes_views", [True, False], ids=["views", "copies"])
def test_a_request_costs_what_a_real_owners_does(
    prompts: Prompts, tmp_path: Path, takes_views: bool
) -> None:
    before = sent_by(prompts.cluster)
    prompts.serve(REQUESTS, takes_views)
    sent = sent_by(prompts.cluster) - before
    # A host of this small fleet has a sixth of all blocks. One of 600 must ask for those too.
    sent.update(keys_for_mirrors=prompts.local_hits, read=prompts.local_hits * takes_views)

    # Its chains are drawn at random, and the means of a shorter run stray by a tenth.
    load = ["--keys", 20_000, "--chain-keys", PREFIX + TAIL, "--load", 0.15, "--duration", 20]
    load += ["--plain-keys"] + ["--through-pool", 1] * takes_views
    synthetic = control(tmp_path, *load)["step_1"]["per_request"]
    # These real owners' blocks are small, so one frame commits several.
    with_small_blocks = control(tmp_path, *load, "--small-blocks")["step_1"]["per_request"]
    synthetic["call_frames"] = with_small_blocks["call_frames"]
    kinds = ["keys_for_mirrors", "read", "put", "eviction", "call_frames"]
    real = {kind: sent[kind] / REQUESTS for kind in kinds}
    # Leaders get only the keys that their mirrors were late for.
    assert synthetic["probe"] == pytest.approx(sent["probe"] / REQUESTS, abs=0.1 * PREFIX)
    if not takes_views:  # How many values are hot, and so need grants, depends on the pace.
        assert synthetic["read"] == pytest.approx(real.pop("read"), abs=0.25 * PREFIX)
    assert {kind: synthetic[kind] for kind in real} == pytest.approx(real, rel=0.25)


def test_real_owners_look_up_few_copies_after_a_failover(prompts: Prompts) -> None:
    """Or the synthetic ones, below, would make light of a failover."""
    cluster = prompts.cluster
    status = cluster.status()
    busiest = max(status["masters"], key=lambda master: master["leads"])
    groups = sum(master["leads"] for master in status["masters"])
    moved_copies = 2 * status["values"] * busiest["leads"] / groups

    def audits_have_ended() -> bool:
        seen = sent_by(cluster)["audit"]
        is_led = not cluster.status()["leaderless_shards"]
        is_served = is_led and not any(metric(each, "unleased_shards") for each in cluster.owners)
        time.sleep(1)
        return is_served and seen == sent_by(cluster)["audit"]

    wait_until(audits_have_ended, "the fleet is at rest")
    before = sent_by(cluster)["audit"]
    next(master for master in cluster.masters if master.name == busiest["name"]).kill()
    wait_until(audits_have_ended, "the owners have their grants back")
    assert sent_by(cluster)["audit"] - before < 0.1 * moved_copies


def test_a_failover_has_few_copies_looked_up_again(tmp_path: Path) -> None:
    keys = 50_000
    load = ["--keys", keys, "--load", 0.001, "--duration", 1]
    report = control(tmp_path, *load, "--fault", "kill", "--fault-duration", 4)
    assert report["audits"] < 0.1 * 2 * keys / MASTERS


def test_owners_that_keep_their_pools_reclaim_their_copies(tmp_path: Path) -> None:
    keys, restarting = 12_000, 3
    load = ["--keys", keys, "--load", 0.001, "--duration", 1, "--fault-duration", 1]
    report = control(tmp_path, *load, "--restart-owners", restarting, "--keep-pools")
    assert report["reclaimed"]["copies"] > keys * restarting / OWNERS
    assert report["keys"]["on_masters"] > 0.95 * keys
