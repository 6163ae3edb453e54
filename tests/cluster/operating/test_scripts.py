"""The tool as scripts call it: with any key, with streams closed, and bound to one fleet."""

import os
import subprocess

import pytest

from harness import BIN, PATIENCE, complaint, output_of, payload, read, run

KEY_COMMANDS = {"put": ["-"], "get": [], "delete": [], "where": []}


def status_with(redirection: str, *arguments: object) -> int:
    command = ["sh", "-c", f'exec "$@" {redirection}', "sh", BIN / "poolkv", *arguments]
    return subprocess.run(list(map(str, command)), timeout=2 * PATIENCE).returncode


@pytest.mark.parametrize("word", ["-hQ3xw", "-h", "--version"])
@pytest.mark.parametrize("command", KEY_COMMANDS)
def test_a_key_is_no_call_for_help(cluster, command, word):
    words = [word, *KEY_COMMANDS[command]]
    done = run("poolkv", command, "--dir", cluster.dir, *words, input=b"new")
    assert (done.returncode, done.stdout) == (2, b"")
    assert b"put -- before" in done.stderr


@pytest.mark.parametrize("words", [["--help"], ["key", "--fleet="], ["key", "--dir="]])
def test_a_slip_in_a_variable_is_no_success(cluster, words):
    assert run("poolkv", "delete", *words, "--socket", cluster.owners[0].socket).returncode == 2


def test_a_key_after_two_dashes_may_begin_like_help(cluster, store, key):
    output_of("poolkv", "put", "--dir", cluster.dir, "--", f"-h{key}", "-", input=b"new")
    assert read(store, f"-h{key}") == b"new"
    assert b"--pin" in output_of("poolkv", "put", "-h")


@pytest.mark.parametrize("redirection", [">&-", ">/dev/full", ">&- 2>&-"])
def test_a_command_whose_output_is_lost_fails(cluster, store, key, redirection):
    store.put(key, payload(key, 100))
    for words in (["get", key], ["where", key], ["status"], ["status", "--json"]):
        assert status_with(redirection, *words, "--dir", cluster.dir) == 1, words


@pytest.mark.parametrize("redirection", ["2>&-", "2>/dev/full", "<&- >&- 2>&-"])
def test_a_miss_is_told_without_standard_error(cluster, key, redirection):
    assert status_with(redirection, "get", key, "--dir", cluster.dir) == 3


@pytest.mark.parametrize("command", KEY_COMMANDS)
def test_key_commands_heed_no_other_fleet(cluster, store, key, command):
    store.put(key, b"old")
    words = ["poolkv", command, key, *KEY_COMMANDS[command], "--socket", cluster.owners[0].socket]
    other = os.environ | {"POOLKV_FLEET": "0123456789abcdef"}
    assert "of another fleet" in complaint(*words, input=b"new", env=other)
    assert read(store, key) == b"old"
    output_of(*words, input=b"new", env=os.environ | {"POOLKV_FLEET": cluster.status()["fleet"]})
