"""A link between owners that can no longer work is given up."""

import subprocess
import time

from harness import put_eventually, wait_until
from hosts import masters_at
from network import between, dropping


def connections_to(address: str) -> set[str]:
    """Those that the listener's side has open, by the address of the other."""
    command = ["ss", "-Htn", "state", "established", "src", address]
    return {line.split()[-1] for line in subprocess.check_output(command, text=True).splitlines()}


def test_puts_resume_after_a_link_was_cut_in_the_midst_of_its_handshake(hosts):
    masters = masters_at("m0")
    hosts.found(masters)
    holder = hosts.start_owner(1, masters)
    wait_until(holder.is_ready, "the holder is up")
    host, port = holder.address.split(":")
    greeted = set()

    def has_probed_in_vain() -> bool:
        owners = hosts.status(masters).get("owners", [])
        greeted.update(connections_to(holder.address))
        return any(one["name"] == "o0" and one["unreachable_peers"] for one in owners)

    # The holder's kernel acknowledges each handshake, but neither its answer nor its end arrives.
    with dropping(f"ip saddr {host} tcp sport {port} tcp flags & (psh | fin | rst) != 0"):
        writer = hosts.start_owner(0, masters)
        wait_until(has_probed_in_vain, "the writer has probed the holder")
        assert greeted
        wait_until(lambda: not greeted & connections_to(holder.address), "the holder has hung up")

    put_eventually(hosts.connect(writer), "key", b"value")


def test_the_status_names_owners_between_which_large_packets_are_lost(hosts):
    masters = masters_at("m0")
    hosts.found(masters)
    one, other = (hosts.start_owner(host, masters) for host in range(2))
    hosts.await_health(masters, other.name)
    port = one.address.split(":")[1]

    def problems() -> str:
        return "\n".join(hosts.status(masters).get("problems", []))

    with dropping(*(f"tcp {end} {port} meta length > 8950" for end in ("sport", "dport"))):
        wait_until(lambda: "o0 with o1" in problems(), "the status names the pair")
    hosts.await_health(masters)


def test_owners_that_become_neighbours_are_not_blamed_before_they_could_answer(hosts):
    """Bug K33. Each probes the next two, so o0 turns to o3 once o1 is gone."""
    masters = masters_at("m0")
    hosts.found(masters, "--shards", 2)
    owners = []
    for host in range(6):
        owners.append(hosts.start_owner(host, masters, pool_mib=16))
        wait_until(lambda: "joined the fleet" in owners[-1].log(), "it has its place")
    hosts.await_health(masters)

    with dropping(*between(owners[0].address, owners[3].address)):
        start = time.monotonic()
        owners[1].terminate()
        wait_until(lambda: "o0 with o3" in str(hosts.status(masters)), "the cut is found")
        assert time.monotonic() - start >= 3, "one probe that is late proves nothing"
