"""Whole servers of the vLLM that is first on the path are asked about pictures."""

import pytest
import vllm
from serving.test_pictures import *  # noqa: F403

pytest.mark.skipif(
    vllm.__version__.startswith("0.31."),
    reason="with or without poolkv, it answers such a video with 400 in this environment",
)(test_a_videos_frames_are_named_as_they_were_decoded)  # noqa: F405
