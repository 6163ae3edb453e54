"""A supervisor restarts an owner unless its exit status says that the configuration is wrong."""

import pytest

from hosts import masters_at

WORTH_A_RESTART, WRONG_CONFIGURATION = 1, 2


@pytest.mark.parametrize(
    ("address", "status"), [("kv1.example:7200", WORTH_A_RESTART), ("kv1", WRONG_CONFIGURATION)]
)
def test_a_name_server_that_is_out_of_reach_is_no_wrong_configuration(hosts, address, status):
    owner = hosts.start_owner(0, masters_at("m0"), "--advertise", address)
    assert owner.exit_status() == status
    assert "--advertise" in owner.log()
