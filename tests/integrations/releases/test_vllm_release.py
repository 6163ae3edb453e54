"""Whole servers of the vLLM that is first on the path: two on two owners, and one without."""

import vllm
from judged import outside_vllms_keys
from serving.test_sharing import *  # noqa: F403

from poolkv.integrations._judged import unjudged
from poolkv.integrations._parts import installed_parts, parts_by_release


def test_its_parts_are_recorded():
    assert installed_parts("vllm") == parts_by_release("vllm")[vllm.__version__.partition("+")[0]]


def test_all_that_it_takes_is_classed():
    assert set(unjudged("vllm", outside_vllms_keys())) <= {"sd_worker_cls"}  # That is in the keys.
