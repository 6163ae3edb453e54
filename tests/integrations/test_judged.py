"""With a new version of an engine, these fail until somebody has read what its new names do."""

from pathlib import Path

import sglang
from judged import outside_vllms_keys, unjudged, variables_read_in

from poolkv.integrations.sglang.facts import UNLISTED_VARIABLES


def test_all_that_the_newest_vllm_takes_is_classed():
    assert unjudged("vllm", outside_vllms_keys()) == []


def test_every_variable_that_sglangs_layers_read_is_classed():
    root = Path(sglang.__file__).parent / "srt"
    read = variables_read_in(
        *(root / each for each in ("hardware_backend", "layers", "mem_cache", "models"))
    )
    assert unjudged("sglang", {each for each in read if not UNLISTED_VARIABLES.match(each)}) == []
