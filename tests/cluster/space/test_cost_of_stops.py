"""What is left of bug 70: an owner that stops takes its room along."""

from test_room_for_repairs import MASTERS, await_last_move, fill, start_owners

from harness import MIB, payload
from hosts import Hosts
from known_bugs import known_bug, promise


@known_bug(70)
def test_other_hosts_can_put_after_a_stop_whose_pins_just_fit(hosts: Hosts) -> None:
    hosts.found(MASTERS, "--shards", 6)
    owners = start_owners(hosts, range(3))
    fill(hosts, owners, 0.62, pin=True)
    owners[0].terminate()
    await_last_move(hosts)
    errors = hosts.connect(owners[1]).put_many(["key"], [payload(0, 4 * MIB)])
    with promise():
        assert not any(errors)
