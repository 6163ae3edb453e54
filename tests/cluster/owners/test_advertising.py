"""A supervisor restarts an owner unless its exit status says that the configuration is wrong."""

import subprocess

import pytest

from harness import PATIENCE, wait_until
from hosts import masters_at

WORTH_A_RESTART, WRONG_CONFIGURATION = 1, 2


@pytest.mark.parametrize(
    ("address", "status"), [("kv1.example:7200", WORTH_A_RESTART), ("kv1", WRONG_CONFIGURATION)]
)
def test_a_name_server_that_is_out_of_reach_is_no_wrong_configuration(hosts, address, status):
    owner = hosts.start_owner(0, masters_at("m0"), "--advertise", address)
    assert owner.exit_status() == status
    assert "--advertise" in owner.log()


def test_an_owner_whose_port_is_taken_is_worth_a_restart(hosts):
    first = hosts.start_owner(0, masters_at("m0"))
    wait_until(lambda: "started with a pool" in first.log(), "it listens")
    second = subprocess.run(first.argv, capture_output=True, text=True, timeout=PATIENCE)
    first.kill()
    assert second.returncode == WORTH_A_RESTART
    assert "in use" in second.stderr
