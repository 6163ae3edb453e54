"""Faults of one of an owner's several cards. Its other cards carry all that it would have."""

from collections.abc import Iterator

from faults.inject.rig import Rig


def _treat_card(rig: Rig, *rules: str) -> Iterator[list]:
    """Nobody is a victim, so every owner must go on serving."""
    owner = rig.any(rig.cluster.owners)
    card = rig.random.choice(rig.cluster.network.cards_of(owner.host))
    with rig.cluster.network.apply(*(rule.format(card) for rule in rules)):
        yield []


def silence_card(rig: Rig) -> Iterator[list]:
    """It may be only deaf, or only mute."""
    deaf, mute = "ip daddr {} drop", "ip saddr {} drop"
    yield from _treat_card(rig, *rig.random.choice([[deaf, mute], [deaf], [mute]]))


def reset_by_card(rig: Rig) -> Iterator[list]:
    reset = "meta l4proto tcp reject with tcp reset"
    yield from _treat_card(rig, f"ip daddr {{}} {reset}", f"ip saddr {{}} {reset}")


def lose_packets_of_card(rig: Rig) -> Iterator[list]:
    yield from _treat_card(rig, "ip daddr {} numgen random mod 3 == 0 drop")


def unplug_card(rig: Rig) -> Iterator[list]:
    owner = rig.any(rig.cluster.owners)
    with rig.cluster.network.unplug(owner.host, rig.random.randrange(rig.cluster.shape.cards)):
        yield []


FAULTS = [silence_card, reset_by_card, lose_packets_of_card, unplug_card]
