"""Names a request's images, and the like, by all that the model will be given of them.

vLLM's own name is whatever `uuid` the caller chose. Or it is a digest of the file, the model's path
and those of the request's options that vLLM knows to matter. Neither says what the model sees.
"""

from __future__ import annotations

import copy
from dataclasses import replace
from typing import Any

import torch
from vllm.distributed.ec_transfer.ec_connector.utils import PlaceholderMetadataResolver
from vllm.utils.jsontree import json_map_leaves

from poolkv.integrations._fields import digest_fields
from poolkv.integrations._versions import has_old_vllms_faults
from poolkv.integrations.vllm.weights.hashes import rehash

# An input's name covers every other field of it, and of its parts.
HARMLESS_FIELDS = (
    # What vLLM's own caches call it, and whether they keep it.
    "MultiModalFeatureSpec.identifier",
    "MultiModalFeatureSpec.mm_hash",
    "MultiModalFeatureSpec.skip_mm_cache",
    "MultiModalFieldElem.skip_mm_cache",
    # Where it lay among the others that were preprocessed with it.
    "MultiModalFlatField.slices",
    "MultiModalSharedField.batch_size",
    # A page's hash has it, and the encoder's output does not depend on it.
    "PlaceholderRange.offset",
)


class InputNames:
    def __init__(self, config: Any) -> None:
        self._layout_fields = PlaceholderMetadataResolver(config.model_config).fields_for
        self._is_alone = config.kv_transfer_config.kv_connector != "MultiConnector"

    def give_to(self, request: Any) -> None:
        """Before the scheduler has it, so that the encoder's cache goes by these names too."""
        if inputs := request.mm_features:
            self._refuse_unshown(request)
            request.mm_features = [replace(each, identifier=self._name_of(each)) for each in inputs]
            rehash(request)

    def _refuse_unshown(self, request: Any) -> None:
        """With a connector, vLLM takes inputs that are not shown from any client.

        Unless a prefill server sends their pages, 0.36 fails the request, and 0.32 ends.
        """
        told = request.kv_transfer_params
        is_sent = not self._is_alone and isinstance(told, dict) and told.get("do_remote_prefill")
        if is_sent or not has_old_vllms_faults():
            return
        for feature in request.mm_features:
            if not self._is_shown(feature):
                raise ValueError(
                    f"poolkv finds no pages by a uuid alone: send the {feature.modality} itself"
                )

    def _name_of(self, feature: Any) -> str:
        item = feature.data
        is_shown = self._is_shown(feature)
        if item is None:  # It must not pass for one that was shown.
            return f"absent:{feature.identifier}"
        # vLLM's cache gives each later turn of a chat the same object.
        if not hasattr(item, "poolkv_digest"):
            for field in item.values():  # In its caller's process, they may be the caller's own.
                field.data = json_map_leaves(_copy_of, field.data)
            item.poolkv_digest = digest_fields(item, HARMLESS_FIELDS)
        name = digest_fields(replace(feature, data=item.poolkv_digest), HARMLESS_FIELDS)
        # vLLM's renderer counts whatever stays on the CPU as layout, too.
        if is_shown and not all(each.field.keep_on_cpu for each in item.values()):
            return name
        return f"layout:{name}:{feature.identifier}"

    def _is_shown(self, feature: Any) -> bool:
        """A decoder may be told only how many tokens an image takes, and where they lie."""
        if not feature.data or getattr(feature, "is_metadata_only", False):
            return False
        given = {name for name, each in feature.data.items() if each.data is not None}
        return not given <= self._layout_fields(feature.modality)


def _copy_of(value: Any) -> Any:
    return value.clone() if isinstance(value, torch.Tensor) else copy.copy(value)
