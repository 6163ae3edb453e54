"""A request with an adapter is served while requests without one keep coming, and the reverse."""

import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from engines import PATIENT
from harness import PATIENCE, wait_until
from random_model import prompt, write_adapter, write_model
from vllm_servers import on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)

LENGTHS = (31, 43, 59, 71)  # Of the answers of four clients. The server has room for eight.
OVERTAKERS = 100


@pytest.fixture(scope="module")
def server(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("starved")
    flags = ["--enable-lora", "--lora-modules", f"tuned={write_adapter(folder / 'tuned', seed=1)}"]
    flags += on_poolkv(cluster.owners[0], **PATIENT)
    with serving(write_model(folder / "model"), flags) as (started,):
        yield started


@pytest.mark.parametrize(("busy", "lone"), [("model", "tuned"), ("tuned", "model")])
def test_a_request_is_not_overtaken_for_good(server, busy, lone):
    stop, answers = threading.Event(), []

    def keep_asking(length):
        while not stop.is_set():
            answers.append(server.complete(prompt(len(answers), 20), length, model=busy))

    with ThreadPoolExecutor(len(LENGTHS) + 1) as clients:
        try:
            for length in LENGTHS:
                clients.submit(keep_asking, length)
            wait_until(lambda: len(answers) >= 8, "the server is busy", 3 * PATIENCE)
            before = len(answers)
            answer = clients.submit(server.complete, prompt("lone", 20), 1, model=lone)
            while not answer.done() and len(answers) - before < OVERTAKERS:
                wait([answer], 0.1)
            is_served = answer.done()
        finally:
            stop.set()
    assert is_served and not answer.exception()
