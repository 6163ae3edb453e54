# Formats that roll

## The problem

Release 0.1 (4dea12d) had four version numbers, and each had to match exactly: wire 10, transfer 3, disk 7 and shared memory 9. One new counter
therefore needed a new fleet, which ends every value, pinned ones too. Values live in memory, so only a rolling upgrade can keep them.
The hard part is that 0.1 exists and cannot be changed. It greets at once, takes only its own greeting, decodes strictly, and stops at an entry that it cannot read.

## The codec

| Option | Cost | Verdict |
|---|---|---|
| Tagged fields, as in protobuf | Bytes in every message, a second codec for 0.1, and a replica that skips a field differs from the others unnoticed | No |
| `Since<N, T>`, with a format argument that defaults to the newest | 17 lines in a trial. Every call that nobody thought about writes bytes that 0.1 cannot read. | No |
| `Since<N, T>`, and a call without a format compiles only for a type that has no later part | A walk over types at compile time | **Chosen** |

The trial also dropped a later field silently when it wrote an older format. That is right for a counter. For a namespace it would put a value under another
tenant's key. So `Since` refuses to encode anything but a blank, and `HintSince` is the one that may be dropped.
Refusing stops the process. For a log entry that is the lesser harm, since one leader stops in place of all its followers.
A link is different: an old peer can stay linked for a moment after `finish`, through no bug. Its batch then gets a byte that is no tag, and it hangs up,
which keeps the rule that a link loses nothing while it is up.

## The handshakes

**Control links.** 0.1's greeting has no spare bit, so one attempt on an old master must fail.

| Option | Fault |
|---|---|
| Remember which addresses are old | The downgrade outlasts that master's upgrade, and `finish` then takes a new node for an old one. |
| Greet as 0.1 on the next attempt only | The same, if the master is upgraded between the two attempts, as during a pause of the dialer. |
| Hide the offer in the greeting's name | 0.1 checks names. |
| **Send 0.1's greeting only in answer to it** | On the second attempt the dialer waits to be greeted. A new listener waits too, so that race costs a timeout of 5 s, and never a downgrade. |

**Transfers.** Both ends send an introduction of fixed size at once, and 0.1 checks all of it. A fallback as above would fail the first pull on each link to an old owner.
Opening links anew at `finish` would have 600 owners shake hands with each other in one moment. Neither is needed: no new request is sent before `finish`, and after it
every member is new. So the introduction is frozen, and a link that is up changes its format in place. The dialer marks one request, and the source confirms.

**Workers.** The owner speaks first, and 0.1's client takes no longer greeting. But it closes any files that it does not expect. So the owner's offer is in one more memfd,
the annex, which later shared fields needed anyway. It travels with the last segment, so a new client knows without waiting that an old owner has none.

## Marks

Entries, snapshots, notes and bulletins are stored or passed on, so they begin with their format. Format 10 has no mark. One byte would do before a variant's tag,
but a snapshot begins with a term, whose first byte can be anything. Eight bytes that are no tag, term or index do for all.

## Finishing

The first idea was to commit `finish` in format 10, and raise each disk's label when it is applied. That has two holes. A shard's entry in format 11 can reach a disk before
the root's entry does, and 0.1 would then open that disk and stop at the entry, or drop a replica whose snapshot it cannot read. And a master that has just been
taken back would apply the order as a different one.

So the order's own entry is the first in format 11, and the rule is local. A master's format rises before it proposes such an entry, or takes in a frame that has the mark.
From then on all its frames, appends and snapshots have the mark. The disk's threads raise the label before they write a mark, so the consensus thread never waits for that.
0.1 reads the label before it looks for damage, and so refuses the disk whole.

The price is that an entry which never commits has still closed some disks to 0.1. A root's leader whose format has risen therefore commits the rise by itself,
and the guide says that a `finish` which was not refused is final.

No node can record its format in the root's state before `finish`, as 0.1 must be able to read that. The leader goes by its links instead, and counts a node without one
as not ready, since it may come back as either release.

## The record of bytes

A list of samples written by hand would miss the next message. `tests/formats` walks the types instead, from those that a program decodes, and prints each struct, tag and enum value.
Samples that are filled by position cannot show that two fields of one type have changed places, so each line has the fields' names too.
The same walk is compiled with 0.1's sources, and all 386 lines of format 10 agree.

Building 0.1 for the tests takes about 6 core-minutes on a busy machine, with `-Og`, in batches, and with only the three programs and the Python module.

## The tests

| Test | Why it is there | A run |
|---|---|---|
| The fault scenario `upgrade` | Only 0.1's real programs show what 0.1 accepts. Each owner has workers of both releases, which never connect again. | 25 restarts, 58,000 operations, 4,600 evictions and 18,000 repairs in 53 s, on two cores |
| `test_upgrades.py` | Refusals, and disks that only the other release wrote | 40 s of five light tests |
| `poolkv-sim --upgrade` | Real processes finish on a calm fleet. Here `finish` meets crashes, partitions and lost disks, and is given only until one master's disk has it. | 200 seeds in 55 core-seconds |
| `tests/deploy` | Helm rolls masters and owners side by side, and `dpkg` replaces programs that are running. | 93 s and 25 s |

The simulator has no code of 0.1, only today's code in format 10. Had every seed drawn its format, each new feature would have met fewer faults,
and each sabotage switch would have needed more seeds. So the usual 2,000 seeds stay in the newest format, and 200 more begin in the old one.

The workload `every-call` would have been the obvious load, but it grows with the client, and 0.1's lacks the new calls. The scenario has `engine` in its place:
`match`, `restore_into` and `save_from`, whose paths differ most between the formats.
