"""Bugs 98 and 123: no key can name the pages of a video that shares its tokens with its sound."""

import json
import os
import subprocess
import sys

import pytest

from engines import PATIENT, documented_config, lmcache_server
from vllm_servers import ENVIRONMENT, on_lmcache

pytestmark = pytest.mark.timeout(1800)


def assert_no_clip_hits(folder, transfer: str) -> None:
    first, other_video, other_sound = (1, 1), (2, 1), (1, 2)
    clips = json.dumps([first, other_video, other_sound, first])
    command = [sys.executable, "-m", "vllm_clips", folder, transfer, clips]
    subprocess.run(command, env=os.environ | ENVIRONMENT, check=True)
    assert json.loads((folder / "cached").read_text()) == [0, 0, 0, 0, 0, 512]


def test_videos_with_their_sounds_share_no_block(cluster, tmp_path):
    transfer = documented_config("vllm", cluster.owners[0].socket, **PATIENT)
    assert_no_clip_hits(tmp_path, json.dumps(transfer))


def test_they_share_no_chunk_through_lmcache(cluster, tmp_path):
    with lmcache_server(documented_config("lmcache", cluster.owners[0].socket, **PATIENT)) as port:
        assert_no_clip_hits(tmp_path, on_lmcache(port)[1])
