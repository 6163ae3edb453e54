"""The only ways in which a saved value may end without an overwrite or a delete."""

from collections import defaultdict

from faults.check.history import NEVER, History, Operation, size_of


class Excuses:
    def __init__(self, history: History):
        keys = history.keys_by_digest
        # When the operator last heard of such an end for a value of that key and size.
        self.ends = {"eviction": defaultdict(int), "loss": defaultdict(int)}
        for note in history.notes["event"]:
            event = note["event"]
            if (ends := self.ends.get(event["event"])) is not None:
                value = keys[event["digest"]], event["size"]
                ends[value] = max(ends[value], note["t"])
        self.disasters = disasters(history)
        self._all_told = [note["t"] for note in history.notes["all_told"]]
        self._on_disks = on_disks(history, self.ends["loss"])
        self._emptied = emptied(history)
        self._troubles = troubles(history)

    def was_evicted(self, key: str, put: Operation) -> bool:
        return self._ended("eviction", key, put)

    def was_lost(self, key: str, put: Operation) -> bool:
        if put.call < self._emptied[key]:
            return True
        if not self._ended("loss", key, put) or self.why_not_lost(key, size_of(put.value)):
            return False
        return any(put.call < end for _, end in self.disasters)

    def why_not_lost(self, key: str, size: int) -> str | None:
        """What speaks against a loss that was told."""
        told = self.ends["loss"][key, size]
        since = max((t for t in self._all_told if t < told), default=0)
        if not any(start < told and since < end for start, end in self.disasters):
            return "fewer than R machines failed"
        if owners := self._on_disks.get((key, size)):
            return f"it had been written by {sorted(owners)}, whose disks were sound"
        return None

    def may_replace(self, put: Operation) -> bool:
        """`if_absent` may replace a value one of whose holders has failed."""
        overlaps = (start < put.returned and put.call < end for start, end in self._troubles)
        return put.result != "ok" or any(overlaps)

    def _ended(self, how: str, key: str, put: Operation) -> bool:
        return self.ends[how].get((key, size_of(put.value)), 0) > put.call


def resets(history: History) -> list[int]:
    return [note["t"] for note in history.notes["event"] if note["event"]["event"] == "reset"]


def wrecks(history: History) -> list[tuple[int, int, list[str]]]:
    """From each order to reset until the next full repair, with the keys that had stopped."""
    repairs = [note["t"] for note in history.notes["repaired"]]
    return [
        (note["t"], min((t for t in repairs if t > note["t"]), default=NEVER), note["keys"])
        for note in history.notes["stopped"]
    ]


def emptied(history: History) -> dict[str, int]:
    """When each key last lost its value with a whole shard, or with the whole fleet."""
    last = defaultdict(int)
    for start, end, keys in wrecks(history):
        told = max((t for t in resets(history) if start < t < end), default=0)
        for key in keys:
            last[key] = max(last[key], told)
    return last


def troubles(history: History) -> list[tuple[int, int]]:
    """From each fault to the next full repair."""
    repairs, starts = [note["t"] for note in history.notes["repaired"]], {}
    for start in sorted(note["t"] for note in history.notes["fault"]):
        starts.setdefault(min((t for t in repairs if t > start), default=NEVER), start)
    return [(start, end) for end, start in starts.items()]


def on_disks(history: History, losses: dict) -> dict[tuple[str, int], set[str]]:
    """For each lost value that was seen on disks, the owners that must still have had it there."""
    keys, repairs, holders = history.keys_by_digest, defaultdict(list), {}
    for note in history.notes["event"]:
        if note["event"]["event"] == "repair":
            repairs[keys[note["event"]["digest"]]].append(note["t"])
    for note in history.notes["written"]:
        value = note["key"], size_of(note["value"])
        since, told = note["since"], losses.get(value, 0)
        if told > note["t"]:
            harms = (harm for harm in history.notes["disks_lost"] if since < harm["t"] < told)
            sound = set(note["owners"]).difference(*(harm["owners"] for harm in harms))
            # A repair may put a copy that is only in memory in the place of one of them.
            if len(sound) > sum(since < t < told for t in repairs[note["key"]]):
                holders[value] = sound
    return holders


def disasters(history: History) -> list[tuple[int, int]]:
    """From each moment at which R machines had lost their pools until the next full repair."""
    spans, lost = [], {}
    notes = history.notes["pool_lost"] + history.notes["repaired"]
    for note in [*sorted(notes, key=lambda note: note["t"]), {"what": "repaired", "t": NEVER}]:
        if note["what"] == "pool_lost":
            lost.setdefault(note["machine"], note["t"])
            continue
        if len(lost) >= history.setup["replicas"]:
            spans.append(([*lost.values()][history.setup["replicas"] - 1], note["t"]))
        lost = {}
    return spans
