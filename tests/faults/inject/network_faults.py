"""Faults of the network. They claim no process, so they combine with anything."""

from faults.inject.process_faults import stop
from faults.inject.rig import Rig

# Bytes from the start of the TCP header: the first few fall on poolkv's own framing.
FLIP_OFFSETS = (32, 33, 36, 40, 44, 52, 60, 72, 90, 150, 250)
WINDOW_SCALE_OFFSET = 39  # In a SYN, as Linux lays out its options.


def one_way(senders: list, receivers: list) -> list[tuple[str, str]]:
    return [(a.host, b.host) for a in senders for b in receivers if a is not b]


def both_ways(side: list, other: list) -> list[tuple[str, str]]:
    return one_way(side, other) + one_way(other, side)


def cut(rig: Rig, victims: list, paths: list[tuple[str, str]], *actions: str):
    with rig.cluster.network.treat(paths, *actions or ["drop"]):
        yield victims


def some_nodes(rig: Rig) -> tuple[list, list]:
    nodes = rig.random.sample(rig.cluster.daemons, len(rig.cluster.daemons))
    count = rig.random.randint(1, len(nodes) - 1)
    return nodes[:count], nodes[count:]


def isolate_leader(rig: Rig):
    leader = [rig.leader()]
    yield from cut(rig, leader, both_ways(leader, rig.cluster.daemons))


def cut_leader_from_masters(rig: Rig):
    """Every owner can still ask it. It may be only deaf, or only mute."""
    leader, masters = [rig.leader()], rig.cluster.masters
    ways = [both_ways(leader, masters), one_way(leader, masters), one_way(masters, leader)]
    yield from cut(rig, leader, rig.random.choice(ways))


def isolate_owner(rig: Rig):
    owner = [rig.any(rig.cluster.owners)]
    yield from cut(rig, owner, both_ways(owner, rig.cluster.daemons))


def strand_leader_with_owner(rig: Rig):
    """A deposed leader that is not told so, and an owner that hears nobody else."""
    side = [rig.leader(), rig.any(rig.cluster.owners)]
    yield from cut(rig, side, both_ways(side, [d for d in rig.cluster.daemons if d not in side]))


def cut_owner_from_leader(rig: Rig):
    """It keeps its place in the root group, and hears none of that leader's revocations."""
    owner, leader = rig.any(rig.cluster.owners), rig.leader()
    yield from cut(rig, [owner, leader], both_ways([owner], [leader]))


def split(rig: Rig):
    side, other = some_nodes(rig)
    yield from cut(rig, side, both_ways(side, other))


def split_one_way(rig: Rig):
    side, other = some_nodes(rig)
    yield from cut(rig, side, one_way(side, other))


def cut_random_paths(rig: Rig):
    paths = one_way(rig.cluster.daemons, rig.cluster.daemons)
    yield from cut(rig, rig.cluster.daemons, rig.random.sample(paths, len(paths) // 6))


def reset_connections(rig: Rig):
    side, other = some_nodes(rig)
    reset = "meta l4proto tcp numgen random mod 200 == 0 reject with tcp reset"
    yield from cut(rig, side, both_ways(side, other), reset)


def lose_packets(rig: Rig):
    side, other = some_nodes(rig)
    yield from cut(rig, side, both_ways(side, other), "numgen random mod 10 == 0 drop")


def flip_bytes(rig: Rig):
    """TCP's checksum is not verified between namespaces, so the damage reaches poolkv."""
    flips = []
    for offset in FLIP_OFFSETS:
        byte, bit = f"@th,{8 * offset},8", 1 << rig.random.randrange(8)
        flips.append(f"meta l4proto tcp numgen random mod 1000 == 0 {byte} set {byte} ^ {bit}")
    nodes = rig.random.choice([rig.cluster.owners, rig.cluster.daemons])
    yield from cut(rig, nodes, one_way(nodes, nodes), *flips)


def spoil_new_connections(rig: Rig, nodes: list | None = None):
    """Connections are reset, and made again with a damaged window scale. Those stay open after the
    healing, but only trickle."""
    nodes = nodes or rig.random.choice([rig.cluster.owners, rig.cluster.daemons])
    no_scale = f"tcp flags syn @th,{8 * WINDOW_SCALE_OFFSET},8 set 0"
    with rig.cluster.network.treat(one_way(nodes, nodes), no_scale):
        with rig.cluster.network.treat(
            one_way(nodes, nodes), "tcp flags ack reject with tcp reset"
        ):
            rig.pause(0.3, 0.3)
        yield nodes


def throttle(rig: Rig):
    node = rig.any(rig.cluster.daemons)
    with rig.claim([node]), rig.cluster.network.throttle(node.host):
        yield [node]


def stop_while_receiving(rig: Rig):
    """Behind a slow link, the owner is stopped with transfers under way."""
    owner = rig.any(rig.cluster.owners)
    with rig.cluster.network.throttle(owner.host):
        rig.pause(0.5, 0.5)
        yield from stop(rig, [owner])
