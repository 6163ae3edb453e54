"""Links that stay TLS take new keys as they age, and peers of 0.4 follow."""

import re
import subprocess
from collections.abc import Callable

import pytest

from harness import BIN, MIB, PATIENCE, Cluster, Node, payload, put_eventually, read, wait_until
from reboots import Start
from released import RELEASED_BIN, use_programs


@pytest.fixture
def fleet(start_cluster: Start) -> Cluster:
    """Only its first owner is of this release."""
    fleet = start_cluster(
        masters=1, owners=2, flags=("--shards", 2), programs=RELEASED_BIN, links="tls"
    )
    fleet.owners[0].stop_for_restart()
    use_programs(fleet.owners[0], BIN)
    fleet.owners[0].restart()
    fleet.tool("wait", "o0")
    return fleet


def links(dialer: Node, listener: Node) -> set[str]:
    ends = ["src", dialer.address.partition(":")[0], "dst", listener.address]
    listed = subprocess.check_output(["ss", "-Htn", "state", "established", *ends], text=True)
    return {line.split()[2] for line in listed.splitlines()}


def repeat_until_renewed(owner: Node, call: Callable[[], object]) -> None:
    def has_renewed() -> bool:
        call()
        found = re.findall(r"(?m)^poolkv_tls_key_renewals_total (\S+)", owner.fetch("/metrics"))
        return float(found[0]) > 0

    wait_until(has_renewed, "a key is renewed")
    call()


def test_a_data_link_outlives_its_key(fleet: Cluster) -> None:
    new, old = fleet.owners
    writer, reader = fleet.connect_to_all()
    value = payload("block", 8 * MIB)
    put_eventually(writer, "block", value)
    before = links(old, new)
    repeat_until_renewed(new, lambda: writer.put("block", value, timeout=PATIENCE))
    writer.put("block", value[::-1], timeout=PATIENCE)
    assert read(reader, "block") == value[::-1]
    assert before and before <= links(old, new)


def test_a_control_link_outlives_its_key(fleet: Cluster) -> None:
    new, store = fleet.owners[0], fleet.connect(0)

    def ask_the_master() -> None:
        assert not any(store.where(f"absent {n}", timeout=PATIENCE) for n in range(1000))

    before = links(new, fleet.masters[0])
    repeat_until_renewed(new, ask_the_master)
    assert before and before <= links(new, fleet.masters[0])
