"""Mends the hashes that vLLM would give to pages of which they are not true.

It takes a row of embeddings for token 0, and names it by its bytes, whatever their type. It leaves
out the arguments that a caller may pass to a model, and perhaps a field that a later build adds.

And the pages of some requests have no true hash at all. No other request may find these, or they
would be saved with it.
"""

from __future__ import annotations

import functools
import json
import uuid
from typing import Any

import msgspec
from vllm.v1.core import kv_cache_utils

from poolkv.integrations._cache import fingerprint
from poolkv.integrations._fields import DERIVED_SALT
from poolkv.integrations._judged import unjudged

# Any other of a request's `extra_args` is in its hashes, since a model may compute from it.
_HARMLESS_ARGUMENTS = (
    "ec_transfer_params",
    "kv_cache_report_mode",
    "kv_transfer_params",
    "session_id",
)

_vllms_seed_of = kv_cache_utils.resolve_none_hash_seed


def keeps_hashes_to_itself(config: Any) -> bool:
    """A router, a tier or another connector may count on hashes that begin from PYTHONHASHSEED."""
    connector = config.kv_transfer_config.kv_connector_module_path or ""
    return connector.startswith("poolkv.") and config.kv_events_config is None


def mend_hashes(scheduler: Any) -> None:
    if keeps_hashes_to_itself(scheduler.vllm_config):  # The engine is about to ask for its seed.
        kv_cache_utils.resolve_none_hash_seed = _seed_of
    add_request = scheduler.add_request

    def add_with_true_hashes(request: Any) -> None:
        if has_unnameable_pages(request):
            request.cache_salt = uuid.uuid4().hex
            rehash(request)
        elif any(unhashed := _unhashed_facts(request)):
            request.cache_salt = DERIVED_SALT + fingerprint([request.cache_salt, unhashed])
            rehash(request)
        add_request(request)

    scheduler.add_request = add_with_true_hashes


def _seed_of(hash_function: Any) -> Any:
    """As without PYTHONHASHSEED, unless the function is so weak that it needs a secret."""
    if hash_function in kv_cache_utils._NON_CRYPTO_HASH_FUNCTIONS:
        return _vllms_seed_of(hash_function)
    return kv_cache_utils.DEFAULT_NONE_HASH_SEED


def note_unjudged_fields(request: Any, as_sent: Any) -> None:
    """Those that are set, and of which nobody has judged whether they decide a page."""
    parts = (as_sent, request.sampling_params, request.pooling_params)
    request.poolkv_unjudged = {
        f"{type(part).__name__}.{name}": value
        for part in parts
        for name, default in _unjudged_defaults(part.__class__).items()
        if type(value := getattr(part, name)) is not type(default) or value != default
    }


@functools.cache
def _unjudged_defaults(kind: type) -> dict[str, object]:
    if not unjudged("vllm", getattr(kind, "__struct_fields__", ())):
        return {}
    fields = {each.name: each for each in msgspec.structs.fields(kind)}
    return {name: _default_of(fields[name]) for name in unjudged("vllm", fields)}


def _default_of(field: Any) -> object:
    return field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()


def has_unnameable_pages(request: Any) -> bool:
    if request.resumable:  # A streaming session can take back tokens that it has computed.
        return True
    return _has_shifted_positions(request) or _has_misplaced_inputs(request)


def rehash(request: Any) -> None:
    request.block_hashes.clear()
    request.update_block_hashes()


def _has_shifted_positions(request: Any) -> bool:
    """A decoder may be told how far a prompt's images move its positions, and not be shown them."""
    told = request.kv_transfer_params
    if not (isinstance(told, dict) and told.get("mrope_position_delta")):
        return False
    return all(each.modality == "prompt_embeds" for each in request.mm_features)


def _has_misplaced_inputs(request: Any) -> bool:
    """Unless each has tokens of its own, in their order.

    vLLM may swap the embeddings of those that overlap, as a video and its sound do, by where a step
    begins. And one with no tokens is in no page's hash, though it may move all later positions.
    """
    end = 0
    for place in (each.mm_position for each in request.mm_features):
        if place.offset < end or place.length <= 0:
            return True
        end = place.offset + place.length
    return False


def _unhashed_facts(request: Any) -> list[object]:
    looks_derived = str(request.cache_salt).startswith(DERIVED_SALT)
    return [_use_of_embeddings(request), _free_arguments(request), looks_derived]


def _use_of_embeddings(request: Any) -> object:
    """Their type, and the positions at which they replace tokens, unless they replace all."""
    if request.prompt_embeds is None:
        return None
    mask = request.prompt_is_token_ids
    positions = mask and [position for position, is_token in enumerate(mask) if not is_token]
    return [str(request.prompt_embeds.dtype), positions]


def _free_arguments(request: Any) -> str | None:
    sampling = request.sampling_params
    given = (sampling.extra_args if sampling else request.pooling_params.extra_kwargs) or {}
    free = {name: each for name, each in given.items() if name not in _HARMLESS_ARGUMENTS}
    if fields := getattr(request, "poolkv_unjudged", None):
        return _text_of([free, fields])
    return _text_of(free) if free else None


def _text_of(arguments: object) -> str:
    try:
        return json.dumps(arguments, sort_keys=True)
    except (TypeError, ValueError, RecursionError):  # Such as a tensor, whose text is abridged.
        return uuid.uuid4().hex
