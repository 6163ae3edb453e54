# Checking the mirrors

Mirrors answer for a shard without its leader, so they add two ways to be wrong: a stale `Present`, and a miss of a block whose save was acknowledged. The trial had the second, and no model or simulator had seen it. The checks were written apart from the mechanism, from [its rules](../spec/mirrors.md).

## The model

Adding mirrors to `grants.pml` was the first thought. That model has every renewal and confirmation as a message, for one owner, and a lineup needs two. So [mirrors.pml](../spec/mirrors.pml) takes what that one shows for granted, and lets confirmations reach the leader at once. A leader may always act later, so nothing is lost.

| Version | States | Search |
|---|---|---|
| A free `told`, and holders as a variable of their own | 27 million | 116 s |
| `told` is whatever settled last | 13 million | 50 s. Three variants were not reached within a minute. |
| Two mirrors meet an overwrite with a failover, or with a new lineup, but not both | 4.5 million | 22 s on 8 cores, with all 27 variants |

None had an error. The search that CI leaves out is the 9 million states of an overwrite, a failover and a new lineup together, which passed once.

Writing the model found three holes in the first text of the rules, before there was code. Each is a variant now.

| The text said | But | Variant |
|---|---|---|
| A mirror covers a put once it has confirmed | It may have confirmed only the first page of what it missed. | 14 |
| Or once the lease that stood has run out | If it has none from this leader yet, it still answers under the last one's. | 15 |
| The leader tells a save whether a value is covered | A save could find the value by a quorum too, which cannot know. | 12 |

The model does not have a deposed leader that still acts, nor a reader that has been fenced.

## The simulator

**What a miss promises.** The oracle took every miss for a not-found. With mirrors, a restore or an inexact `match` may miss a value that another host has read but whose put is not acknowledged yet. So from format 13 on, such a miss needs a version without a value, no older than the last put or save that was acknowledged before the read began. Gets, exact matches, and everything that is found are linearizable as before.

**Workers are too slow to see most faults.** A table is wrong for about a millisecond, and a worker asks for a given key a few times a second. So [an audit](../tests/sim/mirror_audit.h) asks every owner's tables at the instant when a key's new version is first seen or acknowledged, with every lineup that was ever told. After healing, each table must be exactly its shard's records.

| Switch | First seed that catches it |
|---|---|
| `mirror-needs-lease`, `drop-dismissed-table`, `list-only-settled`, `withhold-unsettled`, `await-mirrors`, `await-dismissed-mirror`, `await-first-mirror`, `mirror-checks-generation` | 1 |
| `mirror-voids-epoch`, `miss-needs-whole-lineup`, `mirrors-miss-is-inexact` | 6 or 7 |
| `await-inherited-mirrors`, `mirror-needs-whole-table`, `resume-from-settled`, `mirror-tells-earlier-lease`, `retire-former-lineup` | 15 to 28 |
| `save-only-covered`, `fresh-mirror-answer` | None by chance in 40 s each. With [a scene](../tests/sim/mirror_scenes.cc) each, 15 and 9. |
| `miss-needs-one-lineup`, `resume-only-same-log`, `mirror-knows-fences`, `mirror-hides-fenced`, `ask-mirrors-under-lease` | None in 40 to 60 s each. Unit tests catch them. |

The new faults shift every seed, and mirrors answer much that quorums did. All 97 older switches that the simulator caught are still caught. The slowest is `leave-on-current-records`, at seed 941 of its 5,000. The others need 185 at most.

## What it found

About 12,000 seeds ran in the modes that CI uses, and 152 under the address sanitizer.

No stale value, and no miss of an acknowledged one. It found **one loss**, in a scene that is older than the mirrors: [bug 1082](bugs/1082-news-that-waited-for-mirrors.md). Neither model could have, since it lies between two of them.

One new scene pauses all masters, and requires every host to match every key within 20 ms. That and the loss of a zone found reads that were slower than they should be:

| Found | Cause | Cure |
|---|---|---|
| 4 seeds in 600 | News of other voters ended a reader's right to ask mirrors, though its lease stood. Reads went to the masters until the next renewal. | Only a new epoch ends it. |
| 1 in 600 | A mirror that had been silent long ago got only an empty question, so that read needed a master. | It gets the real question. |
| 1 in 900 | The same old silence, for a second read in the same instant. | A silence is forgotten once nothing has confirmed it for a second. |
| 1 in 48 with zones | [Bug 1081](bugs/1081-round-trips-from-a-past-fault.md) | |

A new scene was wrong twice. It wanted every cut-off mirror dropped within 1.5 s. But a leader waits longer for one that has no partner, and a new leader starts its own count.
