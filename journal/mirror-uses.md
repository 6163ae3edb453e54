# Uses, and the hits that mirrors seemed to lose

**The problem.** Eviction goes by uses, and a leader learned of them from its lookups. It did four things with each: told
the holders or their heirs, spared a value whose eviction crossed the read, put it first among repairs, and hurried its
second CRC. In the first trial mirrors told the holders directly, every 25 ms, and so did only part of the first. In
three runs each, that trial lost 2 to 3% of the hits on both traces, for no known reason.

| Option | |
|---|---|
| The mirror tells the holders | It needs a link to each, and a second way to find heirs. The other three are lost. |
| The reader tells the leader | Not built. It sees fenced holders only as vacancies, and cannot merge different hosts' reads of a hot key. |
| **The mirror tells the leader, in batches** | Chosen. The leader runs the code that it ran for lookups, and searches no table, since the holders come along. A key is reported at most every 20 ms. |

That keeps 36 bytes for each key read on the masters. Where they are crowded, the batch rides with other messages.

## Looking for the loss

These are the agents' trace (1,000 requests at load 30) and the conversations (3,500 at 100), on 8 owners with pools of
32 MiB and blocks of 16 KiB, on four cores of a busy machine. Each pair ran alternately. "0.3" is the trial's program
with its mirrors off. Links were plain. Figures are hits over an ideal LRU's: the mean, the standard deviation of a run,
and the number of runs.

| | 0.3 | Against it | Ratio |
|---|---|---|---|
| The trial, agents | 0.988 ± 0.008 (8) | 0.987 ± 0.010 (8) | 1.00 |
| The trial, conversations | 1.134 ± 0.007 (9) | 1.120 ± 0.035 (9) | 0.99 |
| 0.3 that spares nothing, conversations | 1.128 ± 0.014 (12) | 1.143 ± 0.018 (12) | 1.01 |
| **As built, agents** | 0.986 ± 0.008 (7) | 0.989 ± 0.009 (7) | 1.00 |
| **As built, conversations** | 1.126 ± 0.015 (11) | 1.127 ± 0.023 (10) | 1.00 |

**The loss did not come back at this size, and no cause was found.** One run of the conversations gives anything from
1.05 to 1.18, so three runs cannot tell 2% from nothing. The last two ratios are good to about 0.005 and 0.008. They have
not been taken at the full size of `bench/main_job.py`'s cases, where a loss may yet show.

**A wrong guess.** We expected sparing to be the cause, since the trial had none. But a leader spares only 30 to 180
values in such a run, beside 13,000 hits, and without it the hits did not fall.

**What does cost hits is a slow fleet.** While the cores were overloaded and saves took over 100 ms, the conversations
gave 1.06 to 1.09, with mirrors or without. In the last row's runs a save took 14 to 28 ms, against 11 to 14. In one
pair of them the owners took 1.42 cores against 1.02, of which the threads for questions and answers were 11%.

## How soon

A leader cannot spare a value whose use comes after its eviction. We counted such uses, on overloaded cores:

| The mirror reports | Late uses in a run |
|---|---|
| With its next message to that master | 94 to 358 |
| At its core's next event | 52 to 310 |
| **At once, by waking its core after the answer has left** | 15 to 53, and 565 in a run whose saves took 295 ms |

The hits of those runs cannot be told apart. The wake-up stays, since it keeps what eviction knew before, and sparing
[once gained up to a point](out-of-turn.md). It is the first thing to give up if a small
fleet's CPU matters more.
