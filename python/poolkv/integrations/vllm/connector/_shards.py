"""Which of a group's layers a rank has, and under which keys.

A shard is some layers of one group, in one stage of the pipeline. Each shard of a value has a key
of its own. Ranks that divide a layer's heads have a shard each. Latent attention has no heads to
divide, so the ranks of a stage have the same shard, and take turns to save it.
"""

from __future__ import annotations

import zlib
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

import torch

from poolkv.integrations._cache import fingerprint
from poolkv.integrations.vllm.connector._messages import RankFormat, Shard, Value, key_of
from poolkv.integrations.vllm.connector._pages import as_pages
from poolkv.integrations.vllm.connector._refusals import require
from poolkv.integrations.vllm.weights.facts import device_facts, plain, specs_of

MAX_SHARD_BYTES = 4 << 20
"""Of a chunk, unless one layer's page is larger. Values of a few MiB suit the pool's allocator."""


class Shards:
    """Those of one rank, which is counted over all stages."""

    def __init__(
        self, config: Any, kv_cache_config: Any, caches: dict[str, torch.Tensor], rank: int
    ) -> None:
        self.layers: list[list[torch.Tensor]] = []
        """Of each shard. A layer has a row of bytes for each page."""
        self._rank = rank
        self._shards: list[Shard] = []
        self._by_group: dict[int, list[int]] = defaultdict(list)
        stage, rank_in_stage = divmod(rank, config.parallel_config.tensor_parallel_size)
        modules = config.compilation_config.static_forward_context
        facts: list[object] = []
        # By group and by whether they are latent. A layer may read another's cache.
        distinct: dict[tuple[int, bool], dict[int, torch.Tensor]] = defaultdict(dict)
        for index, group in enumerate(kv_cache_config.kv_cache_groups):
            for name, spec in specs_of(group).items():
                require(
                    index in kv_cache_config.prefix_cacheable_group_ids and not group.host_resident,
                    f"vLLM keeps layer {name} out of its own prefix cache",
                )
                tensor = caches[name]
                pages = as_pages(name, tensor, spec)
                distinct[index, _is_latent(spec)].setdefault(tensor.data_ptr(), pages)
                inside = [tensor.dtype, tensor.shape[1:], tensor.stride()[1:]]
                backend = modules[name].get_attn_backend().get_name()
                facts.append([index, name, spec, inside, backend])
        require(distinct, "the model, or a stage of its pipeline, keeps no KV cache")
        layout = fingerprint(plain([facts, device_facts(tensor.device)]))
        for (index, is_latent), layers in distinct.items():
            # Ranks on devices of two kinds may arrange even the same numbers in two ways.
            holder = layout[:16] if is_latent else rank_in_stage
            for number, run in enumerate(_cut(layers.values())):
                self._by_group[index].append(len(self.layers))
                self._shards.append(Shard(index, f"{stage}.{number}/{holder}", _page_bytes(run)))
                self.layers.append(run)
        self.format = RankFormat(layout, self._shards)

    def to_load(self, values: list[Value]) -> list[Value]:
        """This rank's shards of them. Each has its key as its name, and its place as its group."""
        return [
            Value(key_of(value.name, self._shards[place].name), place, value.pages)
            for value in values
            for place in self._by_group.get(value.group, ())
        ]

    def to_save(self, values: list[Value], holders: dict[Shard, list[int]]) -> list[Value]:
        def has_turn(value: Value) -> bool:
            ranks = holders[self._shards[value.group]]
            return ranks[zlib.crc32(value.name) % len(ranks)] == self._rank

        return [*filter(has_turn, self.to_load(values))]


def holders_of(formats: list[RankFormat]) -> dict[Shard, list[int]]:
    holders: dict[Shard, list[int]] = {}
    for rank, each in enumerate(formats):
        for shard in each.shards:
            holders.setdefault(shard, []).append(rank)
    return holders


def _is_latent(spec: Any) -> bool:
    """The layer itself must say that it is not divided. A model may mix it with ones that are."""
    return type(spec).__name__ == "MLAAttentionSpec" and spec.max_tp_shards == 1


def _page_bytes(layers: list[torch.Tensor]) -> int:
    return sum(layer.shape[1] for layer in layers)


def _cut(layers: Iterable[torch.Tensor]) -> list[list[torch.Tensor]]:
    runs: list[list[torch.Tensor]] = []
    for layer in layers:
        if not runs or _page_bytes([*runs[-1], layer]) > MAX_SHARD_BYTES:
            runs.append([])
        runs[-1].append(layer)
    return runs
