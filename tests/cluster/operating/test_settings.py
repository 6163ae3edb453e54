"""Flags and settings as scripts and people write them."""

import pytest

from harness import complaint, output_of, read


def test_an_empty_namespace_is_the_default_one(cluster, store, key):
    store.put(key, b"old")
    output_of(
        "poolkv", "put", key, "-", "--namespace=", "--pin", "--dir", cluster.dir, input=b"new"
    )
    assert read(store, key) == b"new"
    assert store.where(key).pinned
    cluster.tool("delete", key, "--namespace=", "--timeout=60s")
    assert read(store, key) is None


@pytest.mark.parametrize(
    ("command", "words"),
    [
        ("poolkv delete key --namespace --timeout=5s", "--namespace: it has no value"),
        ("poolkv-keeper --socket= --linger=1s", "--socket is required"),
        ("poolkv-bench replay --json= --owners=none", "--owners"),
        ("poolkv-bench replay --json --owners=none", "--json: it has no value"),
    ],
)
def test_no_program_takes_a_flag_for_a_value(command, words, tmp_path):
    assert words in complaint(*command.split(), cwd=tmp_path)


@pytest.mark.parametrize(
    ("setting", "words"),
    [
        ("state_dir = ['a', 'b']", "takes one value"),
        ("disk = ['a', 'a']\ndisk_size = '1GiB'", "has a twice"),
        ("disk = ['a', '']\ndisk_size = '1GiB'", "an empty name"),
        ("disk = ['a', 'b', 'c']\ndisk_size = ['1GiB', '2GiB']", "has 2 sizes"),
        ("disk = false", "is no switch"),
        ("disk_write_limit = 256", "has no unit"),
        ("fresh = true", "at every start"),
        ("spin = 20", "write one like 20ms"),
        ("machine = ''", "--machine is empty"),
        (f"machine = '{'m' * 256}'", "--machine has over 255 bytes"),
        ("advertise = '127.0.0.1:0'", "nobody can dial"),
        ("advertise = '0.0.0.0:7200'", "nobody can dial"),
        ("advertise = '127.0.0.010:7200'", "no leading zeros"),
    ],
)
def test_an_owner_refuses_what_cannot_be_meant(own_network, setting, words, tmp_path):
    (tmp_path / "owner.toml").write_text(setting)
    flags = "--config=owner.toml --name=o --masters=127.0.0.1:7100 --socket=o.sock --pool=16MiB"
    assert words in complaint("poolkv-owner", *flags.split(), cwd=tmp_path)
