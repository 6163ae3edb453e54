"""A supervisor restarts an owner unless its exit status says that the configuration is wrong."""

import pytest

from hosts import masters_at
from known_bugs import known_bug, promise, throughout

WORTH_A_RESTART, WRONG_CONFIGURATION = 1, 2


@pytest.mark.parametrize(
    ("address", "status"), [("kv1.example:7200", WORTH_A_RESTART), ("kv1", WRONG_CONFIGURATION)]
)
def test_a_name_server_that_is_out_of_reach_is_no_wrong_configuration(hosts, address, status):
    owner = hosts.start_owner(0, masters_at("m0"), "--advertise", address)
    assert owner.exit_status() == status
    assert "--advertise" in owner.log()


@known_bug(131)
def test_an_owner_waits_for_its_name_server_instead_of_exiting(hosts):
    owner = hosts.start_owner(0, masters_at("m0"), "--advertise", "kv1.example:7200")
    try:
        with promise():
            throughout(owner.is_running)
    finally:
        owner.kill()
