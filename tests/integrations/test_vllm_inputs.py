"""An image is named by what the model is given, through the connector and the tier."""

from dataclasses import dataclass, replace
from unittest import mock

import pytest
import torch
from test_vllm_connector import TOKENS, model  # noqa: F401
from test_vllm_hashes import ALL, with_no_encoder  # noqa: F401
from test_vllm_priority import start  # noqa: F401
from vllm.distributed.ec_transfer.ec_connector.utils import PlaceholderMetadataResolver
from vllm.multimodal import inputs
from vllm.v1.worker.cpu import encoder_runner

from poolkv.integrations.vllm.weights import facts
from poolkv.integrations.vllm.weights.encoder import batch_inputs_by_layout

# ruff: noqa: F811

CAT = torch.arange(12, dtype=torch.bfloat16).reshape(3, 4)


def image(name, pixels, is_embed=None):
    field = inputs.MultiModalFieldElem(pixels, inputs.MultiModalSharedField(batch_size=1))
    item = None if pixels is None else inputs.MultiModalKwargsItem({"pixel_values": field})
    place = inputs.PlaceholderRange(9, 40, is_embed)
    return {"mm_features": [inputs.MultiModalFeatureSpec(item, "image", name, place)]}


@pytest.mark.parametrize("name", ["cat", "another name for it"])
def test_only_equal_tensors_share_whatever_vllm_calls_them(start, name):
    start(0).run(TOKENS, **image("cat", CAT))
    engine = start(3)
    for other in (CAT + 1, CAT.reshape(4, 3), CAT.view(torch.float16), [*CAT], CAT[0, 0], CAT[:0]):
        assert engine.run(TOKENS[:100], **image(name, other)) == 0
    assert engine.run(TOKENS[:100], **image(name, CAT, torch.arange(40) > 0)) == 0
    assert engine.run(TOKENS, **image(name, CAT.T.contiguous().T)) == ALL


def changed(request, place=(), field=None):
    (feature,) = request["mm_features"]
    feature.mm_position = replace(feature.mm_position, **dict(place))
    feature.data["pixel_values"].field = field or feature.data["pixel_values"].field
    return request


def test_an_image_that_takes_fewer_tokens_shares_no_page(start):
    """Both ranges end in one page, and vLLM's hash has no length."""
    start(0).run(TOKENS, **changed(image("cat", CAT), {"length": 39}))
    assert start(3).run(TOKENS, **image("cat", CAT)) == 0


def test_how_an_image_is_batched_counts_but_not_with_which_others(start):
    def flat(begins, dim=0):
        field = inputs.MultiModalFlatField(slices=[slice(begins, begins + 3)], dim=dim)
        return changed(image("cat", CAT), field=field)

    start(0).run(TOKENS, **flat(0))
    engine = start(3)
    assert engine.run(TOKENS[:100], **flat(0, dim=1)) == 0
    assert engine.run(TOKENS[:100], **image("cat", CAT)) == 0
    assert engine.run(TOKENS, **flat(7)) == ALL


def test_a_field_that_a_later_release_adds_is_in_the_name(start):
    @dataclass(frozen=True)
    class PlaceholderRange(inputs.PlaceholderRange):
        stride: object = 1

    def cached_tokens(stride):
        request = image("cat", CAT)
        request["mm_features"][0].mm_position = PlaceholderRange(9, 40, stride=stride)
        return start(0).run(TOKENS, **request)

    unreadable = object()
    assert [*map(cached_tokens, (1, 2, unreadable, unreadable, 1))] == [0, 0, 0, 0, ALL]


def test_an_image_with_no_tokens_shares_no_page_with_plain_text(start):
    """It is in no hash of vLLM's, and yet its grid moves the positions of all that follows."""
    start(0).run(TOKENS, **changed(image("cat", CAT), {"offset": 0, "length": 0}))
    assert start(3).run(TOKENS) == 0


def test_an_image_that_is_not_shown_cannot_take_the_name_of_one_that_was(start):
    first = start(0)
    (shown,) = first.add(TOKENS, **image("cat", CAT)).mm_features
    first.drain()
    assert start(3).run(TOKENS, **image(shown.identifier, None)) == 0


@pytest.mark.parametrize("sign", ["declared", "on the CPU", "flagged"])
def test_images_of_which_only_the_size_is_shown_keep_their_own_names(start, sign):
    """As a decoder gets them, whose pages another connector brings."""

    def outline(name):
        kind = inputs.MultiModalBatchedField(keep_on_cpu=sign == "on the CPU")
        grid = inputs.MultiModalFieldElem(torch.tensor([1, 8, 20]), kind)
        item, place = inputs.MultiModalKwargsItem({"grid": grid}), inputs.PlaceholderRange(9, 40)
        feature = inputs.MultiModalFeatureSpec(item, "image", name, place)
        feature.is_metadata_only = sign == "flagged"
        return [feature]

    declared = {"grid"} if sign == "declared" else set()
    with mock.patch.object(PlaceholderMetadataResolver, "fields_for", return_value=declared):
        engine = start(0)
        engine.run(TOKENS, mm_features=outline("cat"))
        assert engine.run(TOKENS, mm_features=outline("dog")) == 0
        assert engine.run(TOKENS, mm_features=outline("cat")) == ALL


def test_an_input_stays_as_it_was_named_if_its_caller_reuses_the_buffer(start):
    engine, buffer = start(0), CAT.clone()
    (named,) = engine.add(TOKENS, **image("cat", buffer)).mm_features
    buffer += 1
    assert torch.equal(named.data["pixel_values"].data, CAT)
    engine.drain()


def test_no_block_of_an_earlier_epoch_is_loaded(start, monkeypatch):
    start(0).run(TOKENS)
    monkeypatch.setattr(facts, "KEY_EPOCH", facts.KEY_EPOCH + 1)
    assert start(3).run(TOKENS) == 0


def test_the_encoder_gets_only_inputs_of_one_layout_together():
    def item(rows, grid, fill=0.0):
        flat = inputs.MultiModalFlatField(slices=[slice(int(fill), rows)])
        pixels = inputs.MultiModalFieldElem(torch.full((rows, 2), fill), flat)
        sizes = inputs.MultiModalFieldElem(torch.tensor(grid), inputs.MultiModalBatchedField())
        return "image", inputs.MultiModalKwargsItem({"pixels": pixels, "grid": sizes})

    batch_inputs_by_layout()
    items = [item(6, [2, 2]), item(4, [2, 2]), item(4, [2, 2], 1.0), item(4, [2, 3])]
    assert [count for _, count, _ in encoder_runner.group_and_batch_mm_kwargs(items)] == [1, 2, 1]
