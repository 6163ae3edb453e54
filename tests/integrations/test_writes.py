"""The count of writes to a model, which shows those that were undone before a check."""

import copy

import pytest
import torch
from torch.nn import Parameter
from torch.testing._internal.two_tensor import TwoTensor

from poolkv.integrations._digest import Weights


class EnginesParameter(Parameter):
    """As vLLM's own."""

    @classmethod
    def __torch_function__(cls, function, types, args=(), kwargs=None):
        return super().__torch_function__(function, types, args, kwargs or {})


def parameter():
    return Parameter(torch.ones(2, 2), requires_grad=False)


KINDS = {
    "parameter": parameter,
    "subclass of Parameter": lambda: EnginesParameter(torch.ones(2, 2), requires_grad=False),
    # As TorchAO's, it keeps its class, which is not derived from `Parameter`.
    "wrapper of others": lambda: Parameter(TwoTensor(torch.ones(2, 2), torch.ones(2, 2)), False),
    "of inference mode": torch.inference_mode()(parameter),
    "buffer": lambda: torch.nn.Buffer(torch.ones(2, 2)),
}


class Model(torch.nn.Module):
    def __init__(self, weight):
        super().__init__()
        self.weight = weight
        self.register_buffer("topk_buffer", torch.zeros(2), persistent=False)

    def forward(self, tokens):
        self.topk_buffer.add_(1)
        return tokens @ self.weight.data + self.weight


@pytest.fixture(params=KINDS.values(), ids=KINDS)
def model(request):
    return Model(request.param())


def check(model):
    weights = Weights(model)
    return weights.digest(), weights.count_writes()


def write_to_state_and_undo(model):
    with torch.inference_mode(False):  # In which torch makes no view of a wrapper.
        row = model.state_dict()["weight"][0]
    row.data.neg_().neg_()


def assign_and_undo(model):
    before = model.weight.data
    model.weight.data = before + 1
    model.weight.data = before


def replace_and_undo(model):
    before = model.weight
    other = before + 1
    model.weight = Parameter(other, False) if isinstance(before, Parameter) else other
    model.weight = before


UNDONE_WRITES = {
    "in place": lambda model: model.weight.neg_().neg_(),
    "through data": lambda model: model.weight.data.neg_().neg_(),
    "through the data of a view": write_to_state_and_undo,
    "to data": assign_and_undo,
    "of another tensor": replace_and_undo,
}


@pytest.mark.parametrize("in_inference_mode", [False, True])
@pytest.mark.parametrize("write", UNDONE_WRITES.values(), ids=UNDONE_WRITES)
def test_a_write_that_is_undone_is_counted(model, write, in_inference_mode):
    checks = [check(model)]
    for _ in range(2):
        with torch.inference_mode(in_inference_mode):
            write(model)
        checks.append(check(model))
    assert all(name == checks[0][0] for name, _ in checks)
    assert len({count for _, count in checks}) == 3


def test_what_steps_do_is_no_write(model):
    before = check(model)
    with torch.inference_mode():
        assert model(torch.ones(2, 2)).eq(3).all()
        model.weight = model.weight
        model.topk_buffer = torch.zeros(4)
    model.weight.data = model.weight.data.to(torch.float32)
    assert check(model) == before


def test_a_watched_model_compiles_whole_and_its_writes_still_count(model):
    def compiled(function):
        torch.compiler.reset()
        return torch.compile(function, fullgraph=True, backend="aot_eager")

    before = check(model)
    assert compiled(model)(torch.ones(2, 2)).eq(3).all()
    assert check(model) == before
    compiled(UNDONE_WRITES["through data"])(model)
    assert check(model) != before


def test_other_models_can_still_hide_a_write_from_autograd():
    watched = Model(parameter())
    check(watched)
    trained = copy.deepcopy(watched).weight.requires_grad_()
    loss = trained.square().sum()
    trained.data.mul_(2)
    loss.backward()
    assert trained.grad.tolist() == [[4, 4], [4, 4]]
