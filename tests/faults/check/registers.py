"""Turns one key's operations into a history that Porcupine can search.

Every step keeps a linearizable history linearizable, so none can raise a false alarm.
"""

from collections import Counter, defaultdict

from faults.check.excuses import Excuses
from faults.check.history import NEVER, Operation


def narrowest(answers: list[Operation]) -> list[Operation]:
    """Of answers that are alike, one that spans another adds nothing to it. Gives them in order."""
    kept = []
    for answer in sorted(answers, key=lambda answer: (answer.returned, -answer.call)):
        if not kept or answer.call > kept[-1].call:
            kept.append(answer)
    return kept


def entry(kind: str, operation: Operation, **fields) -> dict:
    return {"kind": kind, "call": operation.call, "return": operation.returned, **fields}


def register(key: str, operations: list[Operation], excuses: Excuses) -> dict:
    writes = [op for op in operations if op.op != "get" and op.result != "refused"]
    writers = Counter(op.value for op in writes)
    answers = defaultdict(list)
    for op in operations:
        if op.op == "get" and op.result != "retry":
            # Bytes that several puts wrote, as with an empty value, name none of them.
            answers["present" if writers[op.result] > 1 else op.result].append(op)

    entries, erasers, fillers, first_seen = [], [], [], {}
    for result, alike in answers.items():
        alike = narrowest(alike)
        if result in ("absent", "present"):
            entries += [entry(result, op, turn=turn) for turn, op in enumerate(alike)]
        else:
            # A value lasts for one stretch of time, so the reads between these two are inside it.
            entries += [entry("read", op, value=result) for op in (alike[0], alike[-1])]
            first_seen[result] = alike[0].returned

    for op in writes:
        if op.op == "delete":
            if op.result == "ok":
                entries.append(entry("delete", op))
            else:
                erasers.append(op.call)
            continue
        ends = {
            "evicted_from": excuses.evicted_from(key, op),
            "displaced_from": excuses.displaced_from(key, op),
            "lost_from": 0 if excuses.was_lost(key, op) else NEVER,
        }
        if op.result != "ok" and op.value not in first_seen:
            fillers.append(op.call)
            if (earliest_end := min(ends.values())) < NEVER:
                erasers.append(max(op.call, earliest_end))
            continue
        put = entry("put_if_absent" if op.if_absent else "put", op, value=op.value, pin=op.pin)
        put.update(ends, may_displace=excuses.may_displace(key, op))
        if op.result != "ok":
            put["return"] = max(op.call, first_seen[op.value])
        entries.append(put)

    return {
        "key": key,
        "operations": entries,
        "erasers": sorted(erasers),
        "fillers": sorted(fillers),
    }
