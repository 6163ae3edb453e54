"""What release 0.2 has stored is not judged like a setting that is typed now."""

import pytest

from harness import BIN, wait_until
from hosts import Hosts, masters_at
from released import RELEASE_0_2, use_programs

OLD = RELEASE_0_2 / "bin"
MASTERS = masters_at("m0", "m1", "m2")


@pytest.mark.parametrize("network", ["127.000.001.00", "0177.0.1."])
def test_an_upgraded_owner_joins_a_fleet_with_padded_addresses(hosts: Hosts, network: str) -> None:
    founded = {name: at.replace("127.0.1.", network) for name, at in MASTERS.items()}
    hosts.formatter = OLD / "poolkv-master"
    masters = []
    for name, at in MASTERS.items():
        hosts.format(name, founded, "--shards", 2, "--replicas", 1)
        own = ["--name", name, "--data-dir", hosts.dir / name]
        masters.append(hosts._start(str(hosts.formatter), name, at, founded, own))
    owner = hosts.start_owner(0, MASTERS)  # Its own settings have no zeros.
    use_programs(owner, OLD)
    owner.restart()
    wait_until(owner.is_ready, "it has joined")

    for node in (*masters, owner):
        node.kill()
    use_programs(owner, BIN)
    for name in MASTERS:
        hosts.start_master(name, MASTERS)
    owner.restart()
    waited = hosts.tool(MASTERS, "wait", "o0", "--timeout", "15s")
    assert waited.returncode == 0, waited.stderr + owner.log()[-900:]
