"""Two vLLM servers, with the documented timeouts, answer a stream of requests as poolkv fails."""

import itertools
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager

import pytest

from harness import wait_until
from random_model import prompt, write_model
from vllm_servers import REQUEST_PATIENCE, on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)

CLIENTS = 3
PROMPTS = [prompt(f"stream {index}", 540) for index in range(6)]


class Stream:
    """A round gives a prompt to one server and then to the other, with a salt that is new.

    So every round saves new blocks, and a hit can only have come through poolkv.
    """

    def __init__(self, servers, references):
        self._servers, self._references = servers, references
        self._numbers = itertools.count()
        self._ended = []  # Each round's number, and whether it hit.
        self._stopping = threading.Event()
        self._threads = ThreadPoolExecutor(CLIENTS)
        self._clients = [self._threads.submit(self._run) for _ in range(CLIENTS)]

    def _run(self):
        while not self._stopping.is_set():
            number = next(self._numbers)
            which = number // 2 % len(PROMPTS)
            for server in self._servers[:: 1 if number % 2 else -1]:
                answer = server.complete(PROMPTS[which], cache_salt=str(number))
                answer.check_against(self._references[which])
            self._ended.append((number, answer.cached_tokens > 0))

    def _wait_for(self, is_enough, what):
        first = next(self._numbers)

        def has_happened():
            for client in self._clients:
                if client.done():
                    client.result()
            return is_enough([each for each in self._ended if each[0] > first])

        wait_until(has_happened, what, REQUEST_PATIENCE)

    def wait_for_answers(self):
        self._wait_for(lambda rounds: len(rounds) >= CLIENTS, "new requests are answered")

    def wait_for_hits(self):
        self._wait_for(
            lambda rounds: len({number % 2 for number, hit in rounds if hit}) == 2,
            "each server hits what the other has saved",
        )

    def close(self):
        self._stopping.set()
        self._threads.shutdown()
        for client in self._clients:
            client.result()


@contextmanager
def stopped(*nodes):
    with ExitStack() as stack:
        for node in nodes:
            stack.enter_context(node.paused())
        yield


@contextmanager
def killed(*nodes):
    for node in nodes:
        node.kill()
    yield
    for node in nodes:
        node.restart()


def test_every_request_gets_the_same_tokens(start_cluster, tmp_path):
    cluster = start_cluster()
    owners, masters = cluster.owners, cluster.masters
    faults = [
        killed(owners[0]),
        stopped(owners[3]),
        killed(owners[1]),
        stopped(owners[2]),
        killed(masters[0]),
        stopped(masters[1]),
        stopped(*masters),
        killed(*masters, *owners),
    ]
    owners[3].kill()  # A server must also start without its owner.
    flags = [[], on_poolkv(owners[0]), on_poolkv(owners[3])]
    with serving(write_model(tmp_path), *flags) as (plain, *servers):
        owners[3].restart()
        with closing(Stream(servers, [plain.complete(each) for each in PROMPTS])) as stream:
            stream.wait_for_hits()
            for fault in faults:
                with fault:
                    stream.wait_for_answers()
                stream.wait_for_hits()
        for server in servers:
            assert re.search("WARNING .* going on without poolkv", server.log())
            server.finish_saves_and_forget()
            assert server.is_healthy()
