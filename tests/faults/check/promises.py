"""Each check gives a sentence for each violation that it finds."""

import json
import subprocess
from collections import Counter, defaultdict
from pathlib import Path

from faults.check.excuses import Excuses
from faults.check.history import NEVER, SECOND, History, Operation, size_of
from faults.check.registers import register

TIMEOUT_SLACK = 2 * SECOND
SETTLING = 5 * SECOND  # From the commit of an end until no host serves the value: some leases.
NOTICING = 15 * SECOND  # For how long the status may miss that an owner cannot serve.
ALLOWED = {"put": {"ok", "refused", "unknown"}, "get": {"absent", "present", "retry"}}
ALLOWED["delete"] = ALLOWED["put"]


def wrong_reads(operations: list[Operation]) -> list[Operation]:
    written = {op.value for op in operations if op.op == "put" and op.result != "refused"}
    return [op for op in operations if op.has_bytes and op.result not in written]


def exact_bytes(history: History):
    for key, operations in history.operations.items():
        values = {op.value for op in operations}
        for op in wrong_reads(operations):
            whose = "a refused put" if op.result in values else "no put of that key"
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
    for note in history.notes["event"]:
        if note["event"]["event"] == "reset":
            yield f"a group was reset at {note['t']}, which nothing may bring about"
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


def copies(history: History):
    """No write is acknowledged on a holder that was dead during the whole call."""
    repairs = defaultdict(int)
    keys = history.keys_by_digest
    for note in history.notes["event"]:
        if (event := note["event"])["event"] == "repair":
            repairs[keys.get(event["digest"]), event.get("owner")] = note["t"]
    for note in history.notes["placed"]:
        key, since = note["key"], note["since"]
        spans = (d for d in history.notes["dead"] if d["since"] < since and note["t"] < d["t"])
        dead = {owner for span in spans for owner in span["nodes"]}.intersection(note["owners"])
        # A repair or a put from before the death may have been committed just after this call.
        if any(repairs[key, owner] < since for owner in dead) and not any(
            op.call < since and (op.returned > since or op.result == "unknown")
            for op in history.operations[key]
            if op.op == "put" and size_of(op.value) == note["size"]
        ):
            yield f"a write of {key} was acknowledged on {sorted(dead)}, who were dead: {note}"


def linearizability(history: History, excuses: Excuses, program: Path):
    # A key that gave wrong bytes has failed already, and proving it again can take minutes.
    keys = ((key, ops) for key, ops in history.operations.items() if not wrong_reads(ops))
    registers = (register(key, ops, excuses) for key, ops in keys)
    lines = "\n".join(json.dumps(one) for one in registers if one["operations"])
    search = subprocess.run([program], input=lines, stdout=subprocess.PIPE, text=True, check=True)
    for verdict in map(json.loads, search.stdout.splitlines()):
        if verdict["result"] == "Illegal":
            yield f"{verdict['key']} has no order that explains the return at {verdict['stuck_at']}"
        else:
            yield f"{verdict['key']} could not be searched in time"


def status(history: History):
    since = {}
    for note in sorted(history.notes["verdict"], key=lambda note: note["t"]):
        failing = note["failing"] if note["healthy"] else []
        since = {owner: since.get(owner, note["t"]) for owner in failing}
        for owner, start in since.items():
            if note["t"] - start > NOTICING:
                since[owner] = NEVER
                yield f"from {start} on the status was healthy, and {owner} could not serve"


def completeness(history: History):
    """A record that shows nothing must not pass."""
    results = {op.result for ops in history.operations.values() for op in ops}
    if "ok" not in results or not any(":" in result for result in results):
        yield "no value was both saved and read"
    for note in history.notes["event"]:
        if note["event"]["event"] == "gap":
            yield f"the operator missed events: {note['event']}"
    caught_up = max((note["since"] for note in history.notes["caught_up"]), default=0)
    if any(call.returned > caught_up for call in history.calls):
        yield "the events may end before the calls do, so a not-found may lack its eviction"
    offered = {call for note in history.notes["offered"] for call in note["calls"]}
    for call in sorted(offered - {note["call"] for note in history.notes["drove"]}):
        yield f"no workload made the public call {call}"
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
        "copies": copies(history),
        "linearizability": linearizability(history, excuses, program),
        "status": status(history),
        "completeness": completeness(history),
    }
    found = defaultdict(list, {promise: list(texts) for promise, texts in checks.items()})
    for note in history.notes["violation"]:
        found[note["promise"]].append(note["text"])
    return {promise: texts for promise, texts in found.items() if texts}
