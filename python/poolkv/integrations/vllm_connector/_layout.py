"""A worker's part of the KV cache: which pages it has, and under which keys.

A shard is what one rank has of a group: some of its layers, if the model is cut into a pipeline's
stages, and some of their heads. Each shard of a value has a key of its own. Latent attention has no
heads to divide, so all ranks of a stage have the same shard, and take turns to save it.
"""

from __future__ import annotations

import zlib
from typing import Any

import torch

from poolkv.integrations import _paged
from poolkv.integrations._cache import fingerprint
from poolkv.integrations.vllm_connector._messages import RankFormat, Value, key_of
from poolkv.integrations.vllm_connector._pages import as_pages
from poolkv.integrations.vllm_connector._refusals import require
from poolkv.integrations.vllm_weights.facts import device_facts, plain


class Layout:
    def __init__(
        self, config: Any, kv_cache_config: Any, caches: dict[str, torch.Tensor], rank: int
    ) -> None:
        """`rank` counts the ranks of all stages, one stage after another."""
        self.groups: list[list[torch.Tensor]] = []
        """Those of vLLM's groups that have layers here. A layer is a row of bytes per page."""
        self._rank = rank
        self._places: dict[int, int] = {}  # Where each of vLLM's groups is among those.
        self._copies: dict[int, int] = {}  # How many ranks have this one's shard of it.
        facts: list[object] = []
        layers = config.compilation_config.static_forward_context
        for index, group in enumerate(kv_cache_config.kv_cache_groups):
            if not group.layer_names:
                continue
            require(
                index in kv_cache_config.prefix_cacheable_group_ids and not group.host_resident,
                f"vLLM keeps layer {group.layer_names[0]} out of its own prefix cache",
            )
            specs = _specs_of(group)
            distinct: dict[int, torch.Tensor] = {}
            for name, spec in specs.items():
                tensor = caches[name]
                # A layer may read another's cache.
                distinct.setdefault(tensor.data_ptr(), as_pages(name, tensor, spec))
                backend = layers[name].get_attn_backend().get_name()
                inside = [tensor.dtype, tensor.shape[1:], tensor.stride()[1:]]
                facts.append([index, name, spec, backend, inside])
            self._places[index] = len(self.groups)
            self.groups.append(list(distinct.values()))
            is_latent = all(map(_is_latent, specs.values()))
            self._copies[index] = config.parallel_config.tensor_parallel_size if is_latent else 1
        require(self.groups, "the model, or a stage of its pipeline, keeps no KV cache")
        facts.append(device_facts(self.groups[0][0].device))
        self.format = RankFormat(
            fingerprint(plain(facts)),
            {
                group: sum(layer.shape[1] for layer in self.groups[place])
                for group, place in self._places.items()
            },
            {group: rank - rank % copies for group, copies in self._copies.items()},
        )

    def to_load(self, values: list[Value]) -> list[_paged.Value]:
        """This rank's shards of them, as keys and places in `groups`."""
        shards = self.format.shards
        return [
            _paged.Value(
                key_of(each.name, shards[each.group]), self._places[each.group], each.pages
            )
            for each in values
            if each.group in shards
        ]

    def to_save(self, values: list[Value]) -> list[_paged.Value]:
        return self.to_load([value for value in values if self._has_turn(value)])

    def _has_turn(self, value: Value) -> bool:
        copies = self._copies.get(value.group, 1)
        return zlib.crc32(value.name) % copies == self._rank % copies


def _specs_of(group: Any) -> dict[str, Any]:
    """By layer. vLLM 0.32 has one spec for a group, unless its layers differ."""
    holder = getattr(group, "kv_cache_spec", group)
    return getattr(holder, "kv_cache_specs", None) or dict.fromkeys(group.layer_names, holder)


def _is_latent(spec: Any) -> bool:
    """The layer itself must say that it is not divided. A model may mix it with ones that are."""
    return type(spec).__name__ == "MLAAttentionSpec" and spec.max_tp_shards == 1
