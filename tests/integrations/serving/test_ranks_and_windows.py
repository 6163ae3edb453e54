"""Servers with two tensor-parallel ranks, and a sliding window in every other layer."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from engines import PATIENT
from harness import wait_until
from random_model import prompt, write_model
from vllm_servers import REQUEST_PATIENCE, on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)


@pytest.fixture(scope="module")
def servers(cluster, tmp_path_factory):
    model = write_model(tmp_path_factory.mktemp("windows"), window=300)
    flags = ["--tensor-parallel-size", 2, "--block-size", 32, "--max-model-len", 1280]
    first, second = (flags + on_poolkv(cluster.owners[i], **PATIENT) for i in (0, 3))
    second += ["--num-gpu-blocks-override", 80, "--no-scheduler-reserve-full-isl"]
    with serving(model, [], first, second) as started:
        yield started


@pytest.mark.parametrize("shared", [1100, 600])
def test_a_server_on_another_owner_has_the_prefix_and_gives_the_same_tokens(servers, shared):
    plain, first, second = servers
    tokens = prompt(shared, 1100)
    assert first.complete(tokens).cached_tokens == 0
    first.finish_saves_and_forget()
    tokens = tokens[:shared] + prompt("suffix", 20)
    answer = second.complete(tokens)
    assert answer.cached_tokens == shared // 256 * 256
    answer.check_against(plain.complete(tokens))


def test_what_a_server_saves_while_it_preempts_is_right(servers):
    plain, first, small = servers
    prompts = [prompt(f"crowd {index}", 280) for index in range(6)]
    references = [plain.complete(each, 32) for each in prompts]
    salts = []

    def send_all(server):
        with ThreadPoolExecutor(len(prompts)) as clients:
            answers = clients.map(
                partial(server.complete, max_tokens=32, cache_salt=salts[-1]), prompts
            )
        cached_tokens = 0
        for answer, reference in zip(answers, references, strict=True):
            answer.check_against(reference)
            cached_tokens += answer.cached_tokens
        return cached_tokens

    def has_preempted():
        salts.append(str(len(salts)))
        send_all(small)
        return small.metric("num_preemptions_total")

    wait_until(has_preempted, "the small server preempts", REQUEST_PATIENCE)
    small.finish_saves_and_forget()
    assert send_all(first) > 0
