"""The only ways in which a saved value may end without an overwrite or a delete."""

from collections import defaultdict

from faults.check.history import NEVER, History, Operation, size_of


class Excuses:
    def __init__(self, history: History):
        keys = history.setup["digests"]
        # When the operator last heard of such an end for a value of that key and size.
        self.ends = {"eviction": defaultdict(int), "loss": defaultdict(int)}
        for note in history.notes["event"]:
            event = note["event"]
            if (ends := self.ends.get(event["event"])) is not None:
                value = keys[event["digest"]], event["size"]
                ends[value] = max(ends[value], note["t"])
        self.disasters = disasters(history)
        self._troubles = troubles(history)

    def was_evicted(self, key: str, put: Operation) -> bool:
        return self._ended("eviction", key, put)

    def was_lost(self, key: str, put: Operation) -> bool:
        return any(put.call < end for end in self.disasters) and self._ended("loss", key, put)

    def may_replace(self, put: Operation) -> bool:
        """`if_absent` may replace a value one of whose holders has failed."""
        overlaps = (start < put.returned and put.call < end for start, end in self._troubles)
        return put.result != "ok" or any(overlaps)

    def _ended(self, how: str, key: str, put: Operation) -> bool:
        return self.ends[how].get((key, size_of(put.value)), 0) > put.call


def troubles(history: History) -> list[tuple[int, int]]:
    """From each fault to the next full repair."""
    repairs, starts = [note["t"] for note in history.notes["repaired"]], {}
    for start in sorted(note["t"] for note in history.notes["fault"]):
        starts.setdefault(min((t for t in repairs if t > start), default=NEVER), start)
    return [(start, end) for end, start in starts.items()]


def disasters(history: History) -> list[int]:
    """The end of each span in which R machines lost their pools with no full repair between."""
    ends, lost = [], set()
    notes = history.notes["pool_lost"] + history.notes["repaired"]
    for note in [*sorted(notes, key=lambda note: note["t"]), {"what": "repaired", "t": NEVER}]:
        if note["what"] == "pool_lost":
            lost.add(note["machine"])
            continue
        if len(lost) >= history.setup["replicas"]:
            ends.append(note["t"])
        lost = set()
    return ends
