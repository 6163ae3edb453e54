"""Servers of models in which every other layer keeps a state: Mamba's, or linear attention's."""

import pytest
from random_layers import write_linear_attention, write_mamba

from engines import PATIENT
from random_model import prompt
from vllm_servers import on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)

# The CPU build has linear attention only in bfloat16. Its steps are one page long, so a hit does
# not move their ends, and rounding is the same with and without one.
KINDS = {
    "mamba": (write_mamba, 128, ["--worker-extension-cls", "vllm_edits.Edits"]),
    "linear attention": (write_linear_attention, 384, ["--dtype", "bfloat16"]),
}


@pytest.fixture(scope="module", params=KINDS)
def fleet(request, cluster, tmp_path_factory):
    write, page_tokens, flags = KINDS[request.param]
    first, second = (flags + on_poolkv(cluster.owners[i], **PATIENT) for i in (0, 3))
    with serving(write(tmp_path_factory.mktemp("states")), flags, first, second) as servers:
        yield page_tokens, *servers


def test_the_next_turn_goes_on_from_the_prompts_state_and_gives_the_same_tokens(fleet):
    page_tokens, plain, first, second = fleet
    tokens = prompt("turns", 900)
    assert first.complete(tokens[:800]).cached_tokens == 0
    first.finish_saves_and_forget()
    answer = second.complete(tokens)
    assert answer.cached_tokens == 800 // page_tokens * page_tokens
    answer.check_against(plain.complete(tokens))


def test_a_state_is_saved_where_the_prompts_of_two_servers_part(fleet):
    page_tokens, plain, first, second = fleet
    prompts = [prompt("system", 400) + prompt(question, 500) for question in range(3)]
    for server, tokens in zip((first, second), prompts, strict=False):
        assert server.complete(tokens).cached_tokens == 0
        server.finish_saves_and_forget()
    answer = first.complete(prompts[2])
    assert answer.cached_tokens == 400 // page_tokens * page_tokens
    answer.check_against(plain.complete(prompts[2]))
