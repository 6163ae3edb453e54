"""The checker must reject each kind of bad history, and accept its nearest good neighbour."""

import itertools
import random

import pytest

from faults.check.history import SECOND, History
from faults.check.promises import violations

A, B, C = "a:10", "b:20", "c:30"


def call(op, start, end, result, key="k", **fields):
    common = {"n": (op, start, end, result, str(fields), key), "timeout": 100}
    lines = [{"what": "call", "t": start * SECOND, "op": op, "keys": [key], **common, **fields}]
    if result is not None:
        lines.append({"what": "return", "t": end * SECOND, "results": [result], **common})
    return lines


def put(start, end, value, result="ok", **options):
    return call("put", start, end, result, values=[value], **options)


def get(start, end, result):
    return call("get", start, end, result)


def delete(start, end, result="ok"):
    return call("delete", start, end, result)


def note(what, at, **fields):
    return [{"what": what, "t": at * SECOND, **fields}]


def event(at, how, size, **fields):
    return note("event", at, event={"event": how, "digest": "d", "size": size, **fields})


def displacement(at, size):
    return event(at, "eviction", size, owner="o0")


def count(at, events):
    return note("counted", at, since=at * SECOND, events={"1": events})


def death(start, end):
    return note("dead", end, since=start * SECOND, nodes=["o1"])


def placed(start, end, size, *owners):
    return note("placed", end, since=start * SECOND, key="k", size=size, owners=owners)


def lose(at, machine):
    return note("pool_lost", at, machine=machine)


def reset(at):
    return note("event", at, event={"event": "reset"})


def verdicts(moments, healthy, *failing):
    return [
        line for at in moments for line in note("verdict", at, healthy=healthy, failing=failing)
    ]


def founded(at):
    return note("founded", at + 1, since=at * SECOND)


FRAME = [
    note("setup", 0, replicas=2, digests={"d": "k"}),
    call("put", 0, 1, "ok", key="other", values=["z:1"]),
    call("get", 2, 3, "z:1", key="other"),
    note("audited", 0),
    note("caught_up", 0, since=30_000 * SECOND),
]
FIRST = put(1, 2, A)
PINNED = put(1, 2, A, pin=True)
REPLACED_AND_EVICTED = [
    *(PINNED, note("fault", 5), put(6, 7, C, if_absent=True)),
    *(event(8, "eviction", 30), get(9, 10, "absent")),
]
ORDER = "linearizability"

GOOD = {
    "a read during an overwrite": [FIRST, put(3, 8, B), get(4, 5, A), get(6, 7, B)],
    "an unknown put that lands late": [FIRST, put(3, 4, B, "unknown"), get(5, 6, A), get(8, 9, B)],
    "an unknown put that never lands": [FIRST, put(3, 4, B, "unknown"), get(5, 6, A)],
    "an unknown delete that lands": [PINNED, delete(3, 4, "unknown"), get(8, 9, "absent")],
    "a killed writer's put": [put(1, 0, A, None), get(5, 6, "present")],
    "an eviction": [FIRST, get(3, 4, "absent"), event(5, "eviction", 10)],
    "an eviction of an unseen put": [
        *(PINNED, put(3, 4, B, "unknown")),
        *(event(5, "eviction", 20), get(6, 7, "absent")),
    ],
    "a loss beyond R": [
        *(PINNED, lose(3, "x"), lose(4, "y")),
        *(event(5, "loss", 10), get(6, 7, "absent")),
    ],
    "if_absent that leaves": [FIRST, put(3, 4, B, if_absent=True), get(5, 6, A)],
    "if_absent that replaces after a fault": [
        *(FIRST, note("fault", 3), displacement(5, 10)),
        *(put(4, 5, B, if_absent=True), get(6, 7, B)),
    ],
    "if_absent that replaces a value whose copy on a harmed disk is found bad": [
        *(FIRST, note("disks_harmed", 3, nodes=["o1"]), note("repaired", 4)),
        event(6, "bad_copy", 10, owner="o1"),
        *(put(5, 6, B, if_absent=True), displacement(6, 10), get(7, 8, B)),
    ],
    "if_absent that replaces an unseen put": [
        *REPLACED_AND_EVICTED,
        *(put(3, 4, B, "unknown"), displacement(7, 20)),
    ],
    "an eviction that is told late": [
        *(FIRST, get(3, 4, "absent"), count(5, 7)),
        event(90, "eviction", 10, group=1, sequence=7),
    ],
    "a save whose holder dies during the call": [FIRST, death(4, 9), placed(3, 5, 10, "o0", "o1")],
    "a put from before a death that lands after a save": [
        *(put(1, 2, A, "unknown"), death(3, 9)),
        placed(4, 5, 10, "o0", "o1"),
    ],
    "a read just after an eviction's commit": [FIRST, event(3, "eviction", 10), get(4, 5, A)],
    "a slow call of a stopped worker": [get(1, 200, "retry"), note("stalled", 199, since=SECOND)],
    "a new founding": [PINNED, founded(3), get(6, 7, "absent")],
    "a status that is slow to notice": [
        verdicts(range(10), True, "o0"),
        verdicts(range(10, 60), False, "o0"),
    ],
    "owners that fail in turn": [
        *(verdicts(range(10), True, "o0"), verdicts(range(10, 20), True, "o1")),
        verdicts(range(20, 30), True, "o0"),
    ],
    "every call made": [note("offered", 1, calls=["get"]), note("drove", 2, call="get")],
}

BAD = {
    "a stale read": (ORDER, [FIRST, put(3, 4, B), get(5, 6, A)]),
    "new, then old": (ORDER, [FIRST, put(3, 9, B), get(4, 5, B), get(6, 7, A)]),
    "a read before its put": (ORDER, [get(1, 2, A), put(3, 4, A, "unknown")]),
    "a read after a delete": (ORDER, [FIRST, delete(3, 4), get(5, 6, A)]),
    "a match after a delete": (ORDER, [FIRST, delete(3, 4), get(5, 6, "present")]),
    "a silent drop": (ORDER, [FIRST, get(3, 4, "absent")]),
    "a refused delete that lands": (ORDER, [FIRST, delete(3, 4, "refused"), get(5, 6, "absent")]),
    "a delete that lands early": (ORDER, [FIRST, get(3, 4, "absent"), delete(5, 6, "unknown")]),
    "a delete that lands twice": (
        ORDER,
        [FIRST, delete(3, 4, "unknown"), get(5, 6, "absent"), put(7, 8, B), get(9, 10, "absent")],
    ),
    "a put that lands twice": (
        ORDER,
        [put(1, 2, A, "unknown"), get(3, 4, A), put(5, 6, B), get(7, 8, A)],
    ),
    "another value's eviction": (
        ORDER,
        [FIRST, put(3, 4, B), event(5, "eviction", 10), get(6, 7, "absent")],
    ),
    "an eviction that brings back an older value": (
        ORDER,
        [FIRST, put(3, 4, B), event(5, "eviction", 20), get(6, 7, A)],
    ),
    "an evicted value that returns": (
        ORDER,
        [FIRST, event(3, "eviction", 10), get(4, 5, "absent"), get(6, 7, A)],
    ),
    "an eviction of what if_absent pinned": (
        ORDER,
        [
            *(FIRST, put(3, 4, B, if_absent=True, pin=True), get(5, 6, A)),
            *(event(7, "eviction", 10), get(8, 9, "absent")),
        ],
    ),
    "if_absent that replaces": (ORDER, [FIRST, put(3, 4, B, if_absent=True), get(5, 6, B)]),
    "if_absent that replaces after the repair": (
        ORDER,
        [
            *(FIRST, note("fault", 3), note("repaired", 4)),
            *(put(5, 6, B, if_absent=True), displacement(6, 10), get(7, 8, B)),
        ],
    ),
    "if_absent that replaces a value whose copy on a sound disk is called bad": (
        ORDER,
        [
            *(FIRST, note("disks_harmed", 3, nodes=["o2"]), note("repaired", 4)),
            event(6, "bad_copy", 10, owner="o1"),
            *(put(5, 6, B, if_absent=True), displacement(6, 10), get(7, 8, B)),
        ],
    ),
    "if_absent that replaces a good value on a harmed disk": (
        ORDER,
        [
            *(FIRST, note("disks_harmed", 3, nodes=["o1"]), note("repaired", 4)),
            *(put(5, 6, B, if_absent=True), displacement(6, 10), get(7, 8, B)),
        ],
    ),
    "if_absent that replaces, and nobody is told": (
        ORDER,
        [FIRST, note("fault", 3), put(4, 5, B, if_absent=True), get(6, 7, B)],
    ),
    "if_absent that replaces a pinned value after a fault": (
        ORDER,
        [PINNED, note("fault", 3), put(4, 5, B, if_absent=True), displacement(5, 10), get(6, 7, B)],
    ),
    "a pin dropped beside an unknown put": (
        ORDER,
        [*REPLACED_AND_EVICTED, put(3, 4, B, "unknown")],
    ),
    "a not-found long before its eviction": (
        ORDER,
        [FIRST, get(3, 4, "absent"), count(5, 6), event(90, "eviction", 10, group=1, sequence=7)],
    ),
    "a save on a dead holder": ("copies", [FIRST, death(3, 9), placed(4, 5, 10, "o0", "o1")]),
    "if_absent that drops a pin": (ORDER, REPLACED_AND_EVICTED),
    "a pin dropped before an unseen put": (
        ORDER,
        [*REPLACED_AND_EVICTED, put(8, 9, B, "unknown")],
    ),
    "a pin dropped after an unseen save": (
        ORDER,
        [*REPLACED_AND_EVICTED, put(3, 4, B, "unknown", if_absent=True)],
    ),
    "if_absent that does nothing": (ORDER, [put(1, 2, A, if_absent=True), get(3, 4, "absent")]),
    "an untold loss": (ORDER, [PINNED, lose(3, "x"), lose(4, "y"), get(6, 7, "absent")]),
    "a pinned value evicted": ("endings", [PINNED, event(3, "eviction", 10)]),
    "an eviction that is told but not done": (
        "endings",
        [FIRST, event(3, "eviction", 10), get(20, 21, A)],
    ),
    "a loss within R": (
        "endings",
        [PINNED, lose(3, "x"), note("repaired", 4), lose(5, "y"), event(6, "loss", 10)],
    ),
    "a reset": ("endings", [reset(3)]),
    "a value that vanishes with a reset": (ORDER, [PINNED, reset(3), get(6, 7, "absent")]),
    "a value of the earlier founding": (ORDER, [FIRST, founded(3), get(5, 6, "present")]),
    "a put that vanishes after a founding": (
        ORDER,
        [founded(1), put(3, 4, A), get(5, 6, "absent")],
    ),
    "a healthy status while an owner cannot serve": ("status", [verdicts(range(20), True, "o0")]),
    "a call that nobody makes": (
        "completeness",
        [note("offered", 1, calls=["get", "put"]), note("drove", 2, call="get")],
    ),
    "a call after the last event": ("completeness", [get(30_001, 30_002, "absent")]),
    "a cancelled put of reused buffers": (
        "exact bytes",
        [put(1, 2, A, "unknown"), get(3, 4, "x:10")],
    ),
    "a cancelled get that writes on": ("held bytes", [note("held", 1, key="k", was=0, now=4096)]),
    "an error that no promise allows": ("errors", [get(1, 2, "invalid")]),
    "torn bytes": ("exact bytes", [FIRST, get(3, 4, C)]),
    "another key's bytes": ("exact bytes", [FIRST, get(3, 4, "z:1")]),
    "a refused put that lands": ("exact bytes", [put(1, 2, A, "refused"), get(3, 4, A)]),
    "a view that changes": ("held bytes", [note("held", 1, key="k", was=A, now=B)]),
    "a refused read": ("errors", [get(1, 2, "refused")]),
    "a late answer": ("timeouts", [get(1, 200, "retry")]),
    "a call that hangs": ("timeouts", [get(1, 0, None), get(199, 200, "retry")]),
}


@pytest.fixture
def check(build):
    def run(parts, frame=FRAME):
        history = History()
        history.add("client", itertools.chain(*frame, *parts))
        history.close()
        return violations(history, build / "test-bin" / "linearizable")

    return run


@pytest.mark.parametrize("name", GOOD)
def test_accepts(check, name):
    assert check(GOOD[name]) == {}


@pytest.mark.parametrize("name", BAD)
def test_rejects(check, name):
    promise, parts = BAD[name]
    assert promise in check(parts)


def test_rejects_a_record_that_shows_nothing(check):
    assert len(check([], frame=FRAME[:1])["completeness"]) == 2


def test_missing_events_excuse_nothing(check):
    assert check([FIRST, get(3, 4, "absent")], frame=FRAME[:-1]).keys() == {ORDER, "completeness"}


def test_finds_one_stale_read_among_thousands_that_overlap(check):
    chance, parts, value = random.Random(1), [], "absent"
    for moment in range(100, 20_000):
        if moment % 400 == 0:
            value = f"{moment}:1"
            parts.append(put(moment - 3, moment + 3, value))
        elif moment % 400 == 200:
            value = "absent"
            parts.append(delete(moment - 3, moment + 3))
        else:
            parts.append(get(moment - chance.randint(45, 50), moment + 50, value))
    assert check(parts) == {}
    assert ORDER in check([*parts, get(10_300, 10_301, "10000:1")])
