"""Each check gives a sentence for each violation that it finds."""

import json
import subprocess
from collections import Counter, defaultdict
from pathlib import Path

from faults.check.excuses import Excuses
from faults.check.history import NEVER, SECOND, History, size_of
from faults.check.registers import register

TIMEOUT_SLACK = 2 * SECOND
SETTLING = 5 * SECOND  # From the commit of an end until no host serves the value: some leases.
ALLOWED = {"put": {"ok", "refused", "unknown"}, "get": {"absent", "present", "retry"}}
ALLOWED["delete"] = ALLOWED["put"]


def exact_bytes(history: History):
    for key, operations in history.operations.items():
        puts = [op for op in operations if op.op == "put"]
        written = {op.value for op in puts if op.result != "refused"}
        refused = {op.value for op in puts} - written
        for op in operations:
            if op.has_bytes and op.result not in written:
                whose = "a refused put" if op.result in refused else "no put of that key"
                yield f"{key} gave the bytes of {whose}: {op}"


def held_bytes(history: History):
    for note in history.notes["held"]:
        if note["was"] != note["now"]:
            yield f"bytes changed while they were held: {note}"


def errors(history: History):
    for key, operations in history.operations.items():
        for op in operations:
            if op.result not in ALLOWED[op.op] and not op.has_bytes:
                yield f"{key} had an outcome that its call cannot have: {op}"


def timeouts(history: History):
    stalls = defaultdict(list)
    for note in history.notes["stalled"]:
        stalls[note["client"]].append((note["since"], note["t"]))
    for call in history.calls:
        late = call.returned - call.call - call.timeout * SECOND - TIMEOUT_SLACK
        if late > 0:
            overlaps = (min(call.returned, b) - max(call.call, a) for a, b in stalls[call.client])
            if late > sum(overlap for overlap in overlaps if overlap > 0):
                yield f"a call took {(call.returned - call.call) / SECOND:.1f} s: {call}"


def endings(history: History, excuses: Excuses):
    for key, size in excuses.ends["eviction"]:
        puts = (op for op in history.operations[key] if op.op == "put" and op.result != "refused")
        if not any(size_of(op.value) == size and not op.pin for op in puts):
            yield f"{key} was evicted, but no unpinned put wrote its {size} bytes"
    if not excuses.disasters:
        for key, size in excuses.ends["loss"]:
            yield f"{key} ({size} bytes) was lost, though fewer than R machines failed"


def false_endings(history: History, excuses: Excuses):
    for how, ends in excuses.ends.items():
        late = defaultdict(dict)
        for (key, size), told in ends.items():
            late[key][size] = told + SETTLING
        for key, sizes in late.items():
            operations = history.operations[key]
            puts = Counter(size_of(op.value) for op in operations if op.op == "put")
            for op in operations:
                size = size_of(op.result) if op.has_bytes else None
                if puts[size] == 1 and op.call > sizes.get(size, NEVER):
                    yield f"{key} was read long after its {how} was told: {op}"


def linearizability(history: History, excuses: Excuses, program: Path):
    registers = (register(key, ops, excuses) for key, ops in history.operations.items())
    lines = "\n".join(json.dumps(one) for one in registers if one["operations"])
    search = subprocess.run([program], input=lines, stdout=subprocess.PIPE, text=True, check=True)
    for verdict in map(json.loads, search.stdout.splitlines()):
        if verdict["result"] == "Illegal":
            yield f"{verdict['key']} has no order that explains the return at {verdict['stuck_at']}"
        else:
            yield f"{verdict['key']} could not be searched in time"


def completeness(history: History):
    """A record that shows nothing must not pass."""
    results = {op.result for ops in history.operations.values() for op in ops}
    if "ok" not in results or not any(":" in result for result in results):
        yield "no value was both saved and read"
    for note in history.notes["event"]:
        if note["event"]["event"] == "gap":
            yield f"the operator missed events: {note['event']}"
    if not history.notes["audited"]:
        yield "the run did not get through its audit"


def violations(history: History, program: Path) -> dict[str, list[str]]:
    excuses = Excuses(history)
    checks = {
        "exact bytes": exact_bytes(history),
        "held bytes": held_bytes(history),
        "errors": errors(history),
        "timeouts": timeouts(history),
        "endings": [*endings(history, excuses), *false_endings(history, excuses)],
        "linearizability": linearizability(history, excuses, program),
        "completeness": completeness(history),
    }
    found = defaultdict(list, {promise: list(texts) for promise, texts in checks.items()})
    for note in history.notes["violation"]:
        found[note["promise"]].append(note["text"])
    return {promise: texts for promise, texts in found.items() if texts}
