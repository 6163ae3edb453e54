"""Values that a host has to read from others, and how its owner says that they came."""

import itertools
import re
from collections import Counter

import poolkv
from harness import PATIENCE, Node, payload, wait_until

_numbers = itertools.count()


def direct_counts(metrics: str) -> Counter[str]:
    """By the routes of direct reads, the reasons for indirect ones, and the outcomes of loans."""
    series = r'(?m)^poolkv_owner_(?:(?:in)?direct_reads|lent_links)_total\{\w+="(\w+)"\} (\S+)'
    return Counter({label: int(float(count)) for label, count in re.findall(series, metrics)})


class RemoteReader:
    def __init__(self, writer: poolkv.Client, owner: Node, store: poolkv.Client) -> None:
        self.writer, self.owner, self.store = writer, owner, store

    def counts(self) -> Counter[str]:
        return direct_counts(self.owner.fetch("/metrics"))

    def save_elsewhere(self, sizes: list[int]) -> dict[str, bytes]:
        values: dict[str, bytes] = {}
        misplaced = []  # They stay for now, or the same room would attract each next one.
        while len(values) < len(sizes):
            key = f"remote/{next(_numbers)}"
            value = payload(key, sizes[len(values)])
            self.writer.put(key, value, timeout=PATIENCE)
            if self.owner.name in self.writer.where(key, timeout=PATIENCE).owners:
                misplaced.append(key)
            else:
                values[key] = value
        assert not any(self.writer.delete_many(misplaced, timeout=PATIENCE))
        return values

    def restore(self, values: dict[str, bytes]) -> dict[str, bytes]:
        """Into buffers that have room for these."""
        buffers = [bytearray(len(value)) for value in values.values()]
        sizes = self.store.restore_into(values, buffers, timeout=PATIENCE)
        return {key: got[:size] for key, got, size in zip(values, buffers, sizes, strict=False)}

    def open_links(self, sizes: list[int]) -> None:
        """For reads of these sizes."""

        def goes_directly() -> bool:
            values, before = self.save_elsewhere(sizes), self.counts()
            assert self.restore(values) == values
            self.writer.delete_many(values, timeout=PATIENCE)
            return (self.counts() - before)["looked_up"] == len(sizes)

        wait_until(goes_directly, "a restore finds links to be lent")
