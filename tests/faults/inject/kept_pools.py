"""Faults of owners that have keepers. Only one that takes a pool away excuses any loss."""

import contextlib
import signal
from collections.abc import Iterator

from faults.inject.cluster import Owner
from faults.inject.process import with_flag
from faults.inject.process_faults import dead, stop
from faults.inject.rig import Rig, Unsuitable
from faults.record.tool import PATIENCE, Stuck, wait_for

DROPPED = "dropping the kept pool"
TAKEN_OVER = "took over the kept pool"
# An owner calls its pool kept only once the root knows of it, which these may prevent.
HIDING_THE_ROOT = {"kill_leader", "kill_majority", "cut_all_power", "roll_back_disk"}
HIDING_THE_ROOT |= {"isolate_owner", "split"}


def await_keeper(owner: Owner, seconds: float = PATIENCE) -> None:
    def complaint() -> str | None:
        return None if owner.metrics()["poolkv_owner_pool_kept"] else "it has none"

    wait_for(f"the keeper of {owner.name}", complaint, seconds)


def are_kept(rig: Rig, owners: list[Owner]) -> bool:
    """False only under a fault that cannot heal while this waits."""
    if HIDING_THE_ROOT.isdisjoint(rig.faults_in_force):
        for owner in owners:
            await_keeper(owner)
        return True
    with contextlib.suppress(Stuck):
        for owner in owners:
            await_keeper(owner, 5)
        return True
    return False


def need_keepers(rig: Rig, owners: list[Owner]) -> None:
    if not are_kept(rig, owners):
        raise Unsuitable


@contextlib.contextmanager
def saying(words: str, owners: list[Owner]) -> Iterator[None]:
    """So that no start on the wrong kind of pool passes unnoticed."""
    before = [owner.times_logged(words) for owner in owners]
    yield
    for owner, times in zip(owners, before, strict=True):
        wait_for(
            f"{owner.name} to say '{words}'",
            lambda owner=owner, times=times: owner.times_logged(words) == times and "it has not",
        )


def crash(rig: Rig, owners: list[Owner]) -> Iterator[list[Owner]]:
    """They are killed again at any step of their starts, and of taking their copies back."""
    with rig.claim(owners):
        need_keepers(rig, owners)
        drops = sum(owner.times_logged(DROPPED) for owner in owners)
        with dead(owners):
            yield owners
        for _ in range(rig.random.randint(0, 3)):
            rig.pause(0, rig.random.choice([0.03, 0.1, 0.5]))
            with saying(TAKEN_OVER, owners), dead(owners):
                pass
        are_kept(rig, owners)
        if drops != sum(owner.times_logged(DROPPED) for owner in owners):
            raise Stuck("a good pool was dropped")


def crash_owner(rig: Rig) -> Iterator[list[Owner]]:
    yield from crash(rig, [rig.any(rig.cluster.owners)])


def crash_all_owners(rig: Rig) -> Iterator[list[Owner]]:
    yield from crash(rig, rig.cluster.owners)


def crash_under_paused_workers(rig: Rig) -> Iterator[list[Owner]]:
    """They wake with their views and slots, once the successors have used all other room."""
    with contextlib.contextmanager(stop)(rig, rig.cluster.workers[::2]):
        yield from crash(rig, rig.cluster.owners)
        rig.pause(2, 3)


def restart_in_turn(rig: Rig) -> Iterator[list[Owner]]:
    """Some come back with a larger pool."""
    with rig.alone():
        for owner in rig.cluster.owners:
            await_keeper(owner)
            owner.signal(signal.SIGUSR2)
            owner.await_exit(0)
            mebibytes = int(owner.argv[owner.argv.index("--pool") + 1].removesuffix("MiB"))
            mebibytes += rig.random.choice([0, 0, 1])
            owner.argv = with_flag(owner.argv, "--pool", f"{mebibytes}MiB")
            with saying(TAKEN_OVER, [owner]):
                owner.start()
            rig.order("wait", owner.name, "--timeout", "20s")
    yield rig.cluster.owners


def replace_keeper(rig: Rig) -> Iterator[list[Owner]]:
    owner = rig.any(rig.cluster.owners)
    with rig.claim([owner]):
        need_keepers(rig, [owner])
        with saying("handed the pool", [owner]):
            with saying("the keeper has gone", [owner]):
                owner.keeper.kill()
            yield []
            owner.keeper.start()


def reboot_machine(rig: Rig) -> Iterator[list[Owner]]:
    """The masters cannot tell it from a crash of its owners, and wait for them."""
    owners = rig.machine()
    with rig.claim(owners):
        rig.lose_pool(owners[0])
        with dead([*(owner.keeper for owner in owners), *owners]):
            yield owners


def damage_table(rig: Rig) -> Iterator[list[Owner]]:
    owner = rig.any(rig.cluster.owners)
    with rig.claim([owner]):
        need_keepers(rig, [owner])
        rig.lose_pool(owner)
        path = next(owner.files_named("poolkv-table"))
        with path.open("r+b") as table, saying(DROPPED, [owner]), dead([owner]):
            table.seek(rig.random.choice([4096, 4096 + 256]))
            table.write(rig.random.randbytes(rig.random.choice([256, 128 * 1024])))
            table.flush()
            yield [owner]


FAULTS = [
    crash_owner,
    crash_all_owners,
    crash_under_paused_workers,
    restart_in_turn,
    replace_keeper,
    reboot_machine,
    damage_table,
]
