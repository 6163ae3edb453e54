"""The digest that names weights."""

import random
from types import SimpleNamespace

import pytest
import torch

from known_bugs import known_bug, promise
from poolkv.integrations import _checksum, _digest
from poolkv.integrations._digest import Weights, digest, watch_packing


def digest_model(model):
    return Weights(model).digest()


@pytest.fixture(params=["on the host", "as on a device"])
def either_checksum(request, monkeypatch):
    if request.param == "as on a device":
        monkeypatch.setattr(_checksum, "_sums_on_host", _checksum._sums_on_device)


def test_a_name_is_the_same_in_every_release():
    matrix = torch.arange(9_000_000, dtype=torch.int32).view(3000, 3000)
    tensors = [("matrix", matrix.t()), ("odd", matrix.view(torch.uint8)[0, 1:8])]
    assert digest(tensors) == "ca130a02145309c35ee7562e58e0662b2bd89057dd850bd981f96c2ae578f314"


def test_the_checksum_covers_every_byte_and_its_place(either_checksum):
    tensor = torch.zeros(8192 + 5, dtype=torch.uint8)
    sums = set()
    for index in range(len(tensor)):
        tensor[index] = 128
        sums.add(_checksum.checksum("", [tensor]))
        tensor[index] = 0
    assert len(sums | {_checksum.checksum("", [tensor])}) == len(tensor) + 1


@pytest.mark.parametrize("size", [1, 3, 16384, 16385, 100_001])
@pytest.mark.parametrize("offset", [0, 1])
def test_any_one_bit_changes_it(monkeypatch, either_checksum, size, offset):
    monkeypatch.setattr(_checksum, "_PIECE_BYTES", 32768)
    tensor = torch.zeros(offset + size, dtype=torch.uint8)[offset:]
    names = [digest([("w", tensor)])]
    for index in {0, size - 1, *random.Random(0).choices(range(size), k=8)}:
        for bit in (1, 128):
            tensor[index] = bit
            names.append(digest([("w", tensor)]))
        tensor[index] = 0
    assert len(set(names)) == len(names)
    _digest._by_checksum.clear()
    assert digest([("w", tensor.clone())]) == names[0]


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float8_e4m3fn, torch.int32], ids=str)
def test_the_order_of_values_counts(either_checksum, dtype):
    matrix = torch.arange(128 * 128).reshape(128, 128).remainder(251).float()
    forms = [matrix, matrix.t(), matrix.flip(0), matrix.flip(1), matrix.flatten(), matrix[:, :1]]
    assert len({digest([("w", each.to(dtype))]) for each in forms}) == len(forms)


class Packing:
    def process_weights_after_loading(self, layer):
        layer.weight = torch.nn.Parameter(torch.empty(0))


def model_of(value):
    layer = torch.nn.Linear(2, 2, bias=False).requires_grad_(False)
    layer.weight.fill_(value)
    layer.register_buffer("scale", torch.tensor(1.0), persistent=False)
    layer.register_buffer("topk_indices_buffer", torch.rand(4), persistent=False)
    layer.quant_method = Packing()
    with watch_packing():
        return torch.nn.Sequential(layer), layer


def test_it_covers_buffers_and_weights_that_a_kernel_has_taken():
    def name(value, scale):
        model, layer = model_of(value)
        layer.quant_method.process_weights_after_loading(layer)
        layer.scale.fill_(scale)
        return digest_model(model)

    assert name(2, 1) != name(1, 1) == name(1, 1) != name(1, 2)


def test_a_scale_that_was_written_after_its_kernel_took_a_copy_passes_for_no_loaded_one():
    def name(loaded, written):
        model, layer = model_of(1)
        layer.weight_scale = torch.nn.Parameter(torch.tensor(loaded), requires_grad=False)
        layer.quant_method.process_weights_after_loading(layer)
        layer.weight_scale.fill_(written)
        return digest_model(model)

    assert name(1.0, 2.0) != name(2.0, 2.0) == name(2.0, 2.0)


def test_it_covers_the_copies_that_latent_attention_computes_with():
    """SGLang's direct updates leave them as they were."""
    model, layer = model_of(1)
    layer.w_kc = layer.weight.clone()
    layer.weight.fill_(2)
    stale = digest_model(model)
    layer.w_kc = layer.weight.clone()
    assert digest_model(model) != stale


def test_it_covers_the_copy_that_an_attention_backend_makes_in_its_first_step():
    def weights(loaded):
        model, layer = model_of(1)
        layer.sinks = torch.nn.Parameter(torch.full([4], loaded, dtype=torch.float16), False)
        layer.impl = SimpleNamespace(sinks=layer.sinks, _workspace=torch.rand(4))
        before = Weights(model)
        layer.impl.sinks = layer.impl.sinks.to(torch.float32)
        after = Weights(model)
        assert (after.digest(), after.count_writes()) == (before.digest(), before.count_writes())
        layer.sinks.fill_(2)
        return digest_model(model)

    assert weights(1) != weights(2) == weights(2)


@pytest.mark.parametrize("name", ["_combined_gate_weight", "_w_uk_packed", "_norm_weight_fp32"])
def test_it_covers_a_layers_own_copies(name):
    model, layer = model_of(1)
    setattr(layer, name, torch.zeros(2, 2))
    stale = digest_model(model)
    getattr(layer, name).fill_(1)
    assert digest_model(model) != stale


def test_the_head_that_an_adapter_brings_is_not_among_the_weights():
    model, layer = model_of(1)
    layer.full_weight_stacked = torch.zeros(1, 1, 2, 2)
    before = digest_model(model), Weights(model).count_writes()
    layer.full_weight_stacked[0].fill_(1)
    assert (digest_model(model), Weights(model).count_writes()) == before


@known_bug(1517)
def test_it_covers_a_copy_whatever_its_name():
    model, layer = model_of(1)
    layer._correction_bias_dtype_cache = torch.zeros(2)
    stale = digest_model(model)
    layer._correction_bias_dtype_cache.fill_(1)
    with promise():
        assert digest_model(model) != stale


def test_the_order_in_which_a_reload_registers_parameters_does_not_count():
    def name(is_reloaded):
        model, layer = model_of(1)
        layer.bias = torch.nn.Parameter(torch.ones(2), requires_grad=False)
        if is_reloaded:
            layer._parameters["weight"] = layer._parameters.pop("weight")
        layer.quant_method.process_weights_after_loading(layer)
        return digest_model(model)

    assert name(is_reloaded=True) == name(is_reloaded=False)


def test_the_positions_of_the_last_step_are_not_among_the_weights():
    model, layer = model_of(1)
    layer.register_buffer("mrope_positions", torch.zeros(3, 8), persistent=False)
    before = digest_model(model)
    layer.mrope_positions.fill_(5)
    assert digest_model(model) == before


def test_it_covers_a_layers_numbers_and_its_code():
    model, layer = model_of(1)
    names = [digest_model(model)]
    layer.cached_scale = 0.5
    names.append(digest_model(model))
    layer.__class__ = type("Linear", (torch.nn.Linear,), {})
    assert names[0] != names[1] != digest_model(model)


def test_a_model_whose_weights_went_unseen_has_no_name():
    model, layer = model_of(1)
    del layer.weight
    with pytest.raises(RuntimeError, match="weight has been moved out of sight"):
        digest_model(model)


@pytest.mark.parametrize(
    "steer",
    [
        lambda layer: layer.register_forward_hook(lambda _layer, _given, output: -output),
        lambda layer: layer.register_forward_pre_hook(lambda _layer, given: -given[0]),
        lambda layer: setattr(layer, "forward", lambda given: given),
    ],
)
def test_a_hook_on_one_layer_changes_the_name(steer):
    model = torch.nn.Sequential(torch.nn.Linear(2, 2))
    plain = Weights(model).digest()
    steer(model[0])
    assert Weights(model).digest() != plain
