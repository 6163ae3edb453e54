"""No public call may go undriven. The `calls` scenario holds Python's against what was made."""

import re
from pathlib import Path

from faults.record import coverage


def test_the_cpp_worker_makes_every_call_that_the_library_exports(build):
    offered = coverage.cpp_calls(build / "lib" / "libpoolkv.so", "defined")
    assert {"Client::get", "Client::digest", "Slot::commit", "Queue::post"} <= offered
    assert (
        offered - coverage.cpp_calls(build / "test-bin" / "recording-worker", "undefined") == set()
    )


def test_the_cpp_worker_makes_every_call_that_the_headers_define():
    here = Path(__file__).parent
    headers = set((here.parents[1] / "include" / "poolkv").iterdir())
    offered = set().union(*(coverage.inline_cpp_calls(h) for h in headers if h.stem != "result"))
    assert {"bytes", "buffer", "submit"} <= offered
    source = (here / "cpp" / "every_call.cc").read_text()
    assert {call for call in offered if not re.search(rf"(\.|->){call}\(", source)} == set()


def test_the_python_calls_are_all_found():
    some = {"connect", "Client.put", "Queue.restore_into", "Slot.commit", "Pending.interrupt"}
    assert some <= coverage.python_calls().keys()
