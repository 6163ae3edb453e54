"""A part of bug 18: no write waits for a witness record whose folder is slow."""

from changing_fleet import KEYS, ChangingFleet
from roll_calls import assert_none_elects
from test_witness_records import boot_and_connect, crash, hung_witness_files

from harness import PATIENCE
from hosts import Hosts
from known_bugs import known_bug, promise
from reboots import boot


@known_bug(18)
def test_a_crash_takes_no_delete_from_a_record_that_lags(hosts: Hosts) -> None:
    fleet, folder = ChangingFleet(hosts, "a", 2), hosts.dir / "state"
    folder.mkdir(0o700)
    crash(fleet.owners)
    for owner in fleet.owners:
        owner.argv = [*owner.argv, "--state-dir", str(folder)]
    boot_and_connect(fleet)
    fleet.put("old")
    fleet.back_up("a")
    crash(fleet.owners)
    with hung_witness_files(folder):
        boot_and_connect(fleet)
        fleet.writer.delete(KEYS[0], timeout=PATIENCE)
        crash(fleet.owners)
    fleet.restore("a")

    boot(fleet.owners)
    fleet.start("a")
    with promise():
        assert_none_elects(fleet.nodes["a"])
