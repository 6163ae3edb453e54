"""What a person reads of a record."""

from collections import Counter

from faults.check.history import SECOND, History

EXAMPLES = 5


def tally(words) -> str:
    counts = Counter(words)
    parts = ", ".join(f"{count:,} {word}" for word, count in sorted(counts.items()))
    return f"{counts.total():,}" + (f" ({parts})" if parts else "")


def summary(history: History, violations: dict[str, list[str]]) -> str:
    operations = [op for ops in history.operations.values() for op in ops]
    lines = [
        f"{kind}s: "
        + tally("found" if op.has_bytes else op.result for op in operations if op.op == kind)
        for kind in ("put", "delete", "get")
    ]
    lines.append(f"holds: {len(history.notes['held']):,}")
    lines.append("faults: " + tally(note["name"] for note in history.notes["fault"]))
    if reliefs := history.notes["relieved"]:
        lines.append("slow masters that handed over: " + tally(note["name"] for note in reliefs))
    lines.append("events: " + tally(note["event"]["event"] for note in history.notes["event"]))
    lines += sorted(
        {f"skipped: {note['name']}: {note['why']}" for note in history.notes["skipped"]}
    )
    for promise, texts in violations.items():
        lines.append(f"VIOLATED, {len(texts)} times: {promise}")
        lines += [f"  {text}" for text in texts[:EXAMPLES]]
    return "\n".join(lines if violations else [*lines, "every promise held"])


def timeline(history: History, key: str, around: int, seconds: float) -> str:
    """One key's operations and events near a moment, among the faults."""
    rows = [
        (op.call, op.returned, f"{op.client} {op.op} {op.value or ''} -> {op.result}", op)
        for op in history.operations[key]
    ]
    keys = history.keys_by_digest
    for note in history.notes["event"]:
        if keys.get(note["event"].get("digest"), key) == key:
            rows.append((note["t"], note["t"], str(note["event"]), None))
    for note in history.notes["fault"] + history.notes["healed"]:
        rows.append((note["t"], note["t"], f"{note['what']}: {note['name']} {note['nodes']}", None))

    lines = []
    for start, end, text, op in sorted(rows, key=lambda row: row[0]):
        if start - seconds * SECOND < around < end + seconds * SECOND:
            options = [name for name in ("pin", "if_absent") if getattr(op, name, False)]
            times = f"{(start - around) / SECOND:+.6f} {(end - around) / SECOND:+.6f}"
            lines.append(" ".join([times, text, *options]))
    return "\n".join(lines)
