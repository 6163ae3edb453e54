"""LMCache's own checker, benchmark and server, run as programs."""

import json
import re
import subprocess
import sys

from engines import LMCACHE, PATIENT, documented_config, lmcache_server
from harness import wait_until


def adapter(owner):
    return documented_config("lmcache", owner.socket, benchmark=True, **PATIENT)


def adapter_flag(owner):
    return ["--l2-adapter", json.dumps(adapter(owner))]


def output_of_tool(*command):
    output = subprocess.check_output(command, text=True)
    print(output)
    return output


def test_its_checker(cluster):
    checker = [sys.executable, "-m", "lmcache.inprocess.v1.basic_check"]
    flags = ["--mode", "test_l2_adapter", "--num-keys", "16", "--obj-size", "262144"]
    output = output_of_tool(*checker, *flags, *adapter_flag(cluster.owners[0]))
    # It exits with 0 whatever it finds.
    assert re.findall(r"Validation.*: (\d+/\d+)", output) == ["16/16"] * 4
    assert "Batch store OK" in output


def test_its_benchmark_with_verification(cluster):
    flags = ["--no-skip-verify", "--rounds", "3", "--lookup-max-hit-rate", "1"]
    output = output_of_tool(*LMCACHE, "bench", "l2", *flags, *adapter_flag(cluster.owners[0]))
    assert re.findall(r"Total success:\s+(\d+)", output) == ["96"] * 3
    assert "[Verify] All 32 keys data verified OK" in output


def send_two_prompts(port):
    """With LMCache's stand-in for an engine. Gives its first lookups' hits, and its checksums."""
    flags = ["--rpc-url", f"tcp://127.0.0.1:{port}", "--mode", "cpu", "--end", "2"]
    flags += ["--kvcache-shape-spec", "(2,128,16,4,64):float16:4", "--num-blocks", "128"]
    output = output_of_tool(*LMCACHE, "bench", "server", *flags, "--transfer-timeout", "60")
    return re.findall(r"cold\] LOOKUP: (\S+)", output), re.findall(
        r"warm\] CHECKSUM: (\w+)", output
    )


def test_a_server_on_another_owner_has_the_first_ones_chunks(start_cluster):
    cluster = start_cluster()
    with lmcache_server(adapter(cluster.owners[0])) as port:
        hits, checksums = send_two_prompts(port)
        assert (hits, len(checksums)) == (["0/2", "0/2"], 2)
        wait_until(lambda: cluster.status()["values"] == 4, "the server has stored its chunks")
    with lmcache_server(adapter(cluster.owners[3])) as port:
        assert send_two_prompts(port) == (["2/2", "2/2"], checksums)
