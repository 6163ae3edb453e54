"""With a new version of an engine, these fail until somebody has read what its new names do."""

from judged import outside_vllms_keys

from poolkv.integrations._judged import unjudged
from poolkv.integrations.sglang.facts import UNLISTED_VARIABLES, variables_read_by_layers


def test_all_that_the_newest_vllm_takes_is_classed():
    assert unjudged("vllm", outside_vllms_keys()) == []


def test_every_variable_that_sglangs_layers_read_is_classed():
    read = variables_read_by_layers()
    assert unjudged("sglang", {each for each in read if not UNLISTED_VARIABLES.match(each)}) == []
