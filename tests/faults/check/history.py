"""Reads a record."""

import json
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

NEVER = 2**62
SECOND = 10**9


@dataclass(slots=True)
class Operation:
    """What one call did with one key."""

    client: str
    op: str  # put, delete or get
    call: int
    returned: int
    result: str  # ok, refused, unknown, retry, absent, present, or the name of the bytes read
    value: str | None = None
    pin: bool = False
    if_absent: bool = False

    @property
    def has_bytes(self) -> bool:
        return ":" in self.result


@dataclass(slots=True)
class Call:
    client: str
    op: str
    call: int
    returned: int  # or, if it never did, the last sign of life from its process
    timeout: float


@dataclass
class History:
    operations: dict[str, list[Operation]] = field(default_factory=lambda: defaultdict(list))
    calls: list[Call] = field(default_factory=list)
    notes: dict[str, list[dict]] = field(default_factory=lambda: defaultdict(list))

    @classmethod
    def read(cls, record: Path) -> "History":
        history = cls()
        for path in sorted(record.rglob("*.jsonl")):
            with path.open() as lines:
                # A last line without its end was cut short by a kill.
                history.add(path.stem, (json.loads(line) for line in lines if line.endswith("\n")))
        history.close()
        return history

    def close(self):
        """To found a fleet anew is to delete every key, while no owner runs."""
        for note in self.notes["founded"]:
            for operations in self.operations.values():
                operations.append(
                    Operation(note["client"], "delete", note["since"], note["t"], "ok")
                )

    def add(self, client: str, lines):
        pending, last = {}, 0
        for line in lines:
            last = max(last, line["t"])
            if line["what"] == "call":
                pending[line["n"]] = line
            elif line["what"] == "return":
                self._add_call(client, pending.pop(line["n"]), line["t"], line["results"])
            else:
                self.notes[line["what"]].append({**line, "client": client})
        for call in pending.values():
            unanswered = "retry" if call["op"] == "get" else "unknown"
            self._add_call(client, call, last, [unanswered] * len(call["keys"]))

    def _add_call(self, client: str, call: dict, returned: int, results: list[str]):
        self.calls.append(Call(client, call["op"], call["t"], returned, call["timeout"]))
        values = call.get("values") or [None] * len(results)
        options = call.get("pin", False), call.get("if_absent", False)
        for key, result, value in zip(call["keys"], results, values, strict=False):
            operation = Operation(client, call["op"], call["t"], returned, result, value, *options)
            self.operations[key].append(operation)

    @property
    def setup(self) -> dict:
        return self.notes["setup"][0]

    @property
    def keys_by_digest(self) -> dict[str, str]:
        """A fleet that starts afresh has other digests."""
        return {
            digest: key for note in self.notes["setup"] for digest, key in note["digests"].items()
        }


def size_of(value: str) -> int:
    return int(value.split(":")[1])
