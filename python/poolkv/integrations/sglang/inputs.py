"""Salts a request whose pages depend on more than its tokens and the names of its images.

SGLang hashes only those. All else follows from them if its own processor has made it, for the whole
prompt. But a client may bring a processor's output, with any positions. And a session puts a turn
together from earlier ones, and may keep the positions of an image that it has cut off.
"""

from __future__ import annotations

from dataclasses import replace
from typing import Any

import torch

from poolkv.integrations._fields import DERIVED_SALT, digest_fields

# The salt covers every other field of a request's inputs.
_HARMLESS_FIELDS = (
    "MultimodalInputs.padded_input_ids",  # The pages' hashes have the tokens.
    "MultimodalInputs.mrope_position_delta_device_cache",
    "MultimodalInputs.mrope_position_delta_repeated_cache",
)


def mend_salt(request: Any) -> None:
    """Before its first lookup. A later call does nothing."""
    if hasattr(request, "poolkv_has_true_salt"):
        return
    request.poolkv_has_true_salt = True
    given, unhashed = request._user_cache_salt, _unhashed_facts(request)
    if unhashed or str(given).startswith(DERIVED_SALT):
        digest = digest_fields([given, unhashed], _HARMLESS_FIELDS)
        request._user_cache_salt = DERIVED_SALT + digest
        request.bind_multimodal_cache_namespace()


def are_sglangs_own(items: list[Any]) -> bool:
    """Whether its processor has made them all."""
    return {item.format.name for item in items} == {"NORMAL"}


def _unhashed_facts(request: Any) -> object:
    if (inputs := request.multimodal_inputs) is None:
        return None
    has_history = request.session is not None or request.inherits_session_context
    if are_sglangs_own(inputs.mm_items) and not has_history:
        return None
    places = [item.offsets for item in inputs.mm_items]
    return replace(inputs, mm_items=places, mrope_positions=_jumps_in(inputs.mrope_positions))


def _jumps_in(positions: torch.Tensor | None) -> object:
    """Text only counts on, so a turn that adds text keeps the salt of the one before."""
    if positions is None:
        return None
    steps = positions.diff(prepend=torch.full_like(positions[..., :1], -1))
    is_jump = steps != 1
    return [is_jump.nonzero(), steps[is_jump]]
