# Not-founds without their evictions

**The problem.** Two runs of [the independent check](independent-check.md) on an overloaded machine were cut short, and
their records also had keys that were not linearizable. We put that down to evictions that the harness had not recorded.
But a value that vanishes without an eviction looks just the same, and would be a lost write. The guess had to be tested.

## Provoking it

The harness of 832a25f was left as it was, except for a witness: a second `poolkv events` in a process of its own, which wrote to
a record of its own and ran until 20 s after the workers had been killed. Then 18 runs of `overload` and `small-pools` shared six
cores, 4 to 8 runs on each pair, for `--seconds 60`. Ten ended normally, with no complaint. Eight were cut short: five because the
starved cluster was not healthy within a minute, and three because a stopped daemon got SIGHUP as the shell that had started the runs ended.

| Seed | Workers ran on without a follower for | Evictions that only the witness heard | Keys not linearizable | With the witness's events |
|---|---|---|---|---|
| 13 | 6.3 s | 38 | 7 | 0 |
| 14 | 7.5 s | 13 | 2 | 0 |
| 15 | 8.8 s | 12 | 1 | 0 |
| 16 | 7.2 s | 32 | 4 | 0 |
| 23 (`small-pools`) | 5.8 s | 75 | 6 | 0 |
| 26 (`small-pools`) | 5.5 s | 0 | 0 | 0 |
| 31 | 5.7 s | 0 | 0 | 0 |
| 33 | 4.8 s | 187 | 15 | 0 |

**The guess was right.** A run that gave up stopped its follower, then gathered the status and the metrics, and only then killed its
workers. On a calm machine that takes 0.3 s, which is why only overloaded runs showed it.

- All 35 complaints were about a not-found that returned 0.6 to 8.1 s after the follower had been stopped.
- For each, the witness had been told of an eviction of that key 0.2 to 5.5 s *before* the not-found returned. So none is
  excused by an eviction that came later.
- With those events added, the same checker found an order for every key of every run.
- While the follower ran, it missed no eviction that the witness heard, and the witness saw no gap.

The two original records were not at hand, so this shows the cause of the same symptom under the same conditions.

## Knowing instead of guessing

`poolkv events` names a gap between two events, but nothing said whether a record had the first and the last. Reading the harness
showed four more ways to lose events in silence. None was seen in these runs.

- It did not wait for the follower to begin, nor notice if that had ended.
- A normal run stopped the follower without waiting for events that were still on their way.
- A follower that replaced another, after a change of addresses or credentials, began at the present, while the old one might be behind.
- After every master was formatted anew, the old follower took the new fleet's events for repeats.

| Option | |
|---|---|
| Ignore the calls after the follower's end | That loosens the check in just the runs that went wrong. |
| Stop the workers first, and wait a few seconds | It still guesses, and worst on an overloaded machine. |
| Give `poolkv events` a position to resume from | It covers the start and the replacement, but not the end. |
| **The status gives each shard's latest sequence number** | Chosen, and the only one built. It is one number that the leader has anyway. |

The harness now reads those numbers before the first call and after the last, and waits until it has heard every number in
between. It does the same before it stops a follower that it has replaced. Only then does it write `caught_up`, and a record with a
later call fails for *completeness*. Missing events excuse nothing: the keys are reported as before, beside that reason. Events
from before a shard's reset or a new founding are not counted, since the masters that knew their number are gone.

With that, 15 runs of `overload` on the same six cores made 14,055,061 operations. Six were cut short because the starved cluster was not
healthy within a minute. All 15 had every event, and no key that was not linearizable. `tests/faults/test_cut_short.py` cuts a
run short amid evictions, and fails if the workers outlast the follower.
