"""The only ways in which a saved value may end without an overwrite or a delete."""

from collections import defaultdict

from faults.check.history import NEVER, History, Operation, size_of


class Excuses:
    def __init__(self, history: History):
        keys = history.keys_by_digest
        # When the operator last heard of such an end for a value of that key and size.
        self.ends = {"eviction": defaultdict(int), "loss": defaultdict(int)}
        self._evictions = defaultdict(list)
        self._counts = history.notes["counted"]
        for note in history.notes["event"]:
            event = note["event"]
            if (ends := self.ends.get(event["event"])) is not None:
                value = keys[event["digest"]], event["size"]
                ends[value] = max(ends[value], note["t"])
                if event["event"] == "eviction":
                    self._evictions[value].append(note)
        self.disasters = disasters(history)
        self._troubles = troubles(history)
        self._late_troubles = defaultdict(list)
        for note in found_damages(history):
            span = self._earliest_commit(note), next_repair(history, note["t"])
            self._late_troubles[keys[note["event"]["digest"]]].append(span)

    def evicted_from(self, key: str, put: Operation) -> int:
        """The earliest time at which the value can have been evicted for its room."""
        notes = (note for note in self._evictions_of(key, put) if "owner" not in note["event"])
        return min(map(self._earliest_commit, notes), default=NEVER)

    def displaced_from(self, key: str, put: Operation) -> int:
        """The same, for an `if_absent` put. Such an eviction names that put's owner."""
        notes = (note for note in self._evictions_of(key, put) if "owner" in note["event"])
        return min(map(self._earliest_commit, notes), default=NEVER)

    def was_lost(self, key: str, put: Operation) -> bool:
        return any(put.call < end for end in self.disasters) and self._ended("loss", key, put)

    def may_displace(self, key: str, put: Operation) -> bool:
        """`if_absent` may evict a value only if one of its holders has failed."""
        spans = self._troubles + self._late_troubles.get(key, [])
        overlaps = (start < put.returned and put.call < end for start, end in spans)
        return put.result != "ok" or any(overlaps)

    def _evictions_of(self, key: str, put: Operation) -> list[dict]:
        notes = self._evictions.get((key, size_of(put.value)), [])
        return [note for note in notes if note["t"] > put.call]

    def _earliest_commit(self, told: dict) -> int:
        """An event may be told long after its commit, but is later than any count that lacks it."""
        shard, sequence = str(told["event"].get("group")), told["event"].get("sequence", 0)
        counts = (count for count in self._counts if count["t"] < told["t"])
        lacking = (count for count in counts if count["events"].get(shard, NEVER) < sequence)
        return max((count["since"] for count in lacking), default=0)

    def _ended(self, how: str, key: str, put: Operation) -> bool:
        return self.ends[how].get((key, size_of(put.value)), 0) > put.call


def next_repair(history: History, after: int) -> int:
    return min(
        (note["t"] for note in history.notes["repaired"] if note["t"] > after), default=NEVER
    )


def found_damages(history: History) -> list[dict]:
    """A copy on a disk that was harmed fails only when it is read, perhaps after a full repair."""

    def was_harmed(told: dict) -> bool:
        harms = history.notes["disks_harmed"]
        return any(
            harm["t"] < told["t"] and told["event"]["owner"] in harm["nodes"] for harm in harms
        )

    events, kinds = history.notes["event"], ("bad_copy", "dropped_copy")
    return [note for note in events if note["event"]["event"] in kinds and was_harmed(note)]


def troubles(history: History) -> list[tuple[int, int]]:
    """From each fault to the next full repair."""
    starts = {}
    for start in sorted(note["t"] for note in history.notes["fault"]):
        starts.setdefault(next_repair(history, start), start)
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
