"""What the owners' metrics must show, or a scenario says nothing of direct reads."""

from collections import Counter
from collections.abc import Sequence

from direct_reads import direct_counts
from faults.inject.rig import Rig
from faults.record.tool import wait_for

ENOUGH = 20


def await_direct_reads(rig: Rig, avoiding: Sequence[object] = ()) -> None:
    """Of both kinds, from now on. Those that had to be repeated may have brought nothing."""
    owners = [owner for owner in rig.cluster.owners if owner not in avoiding]

    def counts() -> Counter[str]:
        return sum((direct_counts(owner.metrics_page()) for owner in owners), Counter())

    before = counts()

    def complaint() -> str | None:
        new = counts() - before
        have_come = min(new["looked_up"], new["hinted"]) - new["repeated"]
        return f"there were only {dict(new)}" if have_come < ENOUGH else None

    wait_for("direct reads", complaint)
