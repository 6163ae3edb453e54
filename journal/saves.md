# Saves with fewer messages

**The problem.** On the conversation trace, saves are most of the work, and we got half of memcached's verified bytes for each core-second: 0.079 GB against 0.146.
Owners took 6.4 cores, workers 3.1 and masters 2.1, where memcached's servers and workers took 2.6 each.

A profile of the baseline (615c8e64) found only 1.7 of the owners' cores in moving and checking bytes. Its samples added up to 7.5 of the 11.6 cores. The rest went
with the number of context switches, at much the same rate in owners, masters and workers. So this is about [wake-ups](wake-ups.md) again.
Four in ten of the owners' switches were sleeps on a lock. A holder polled its core and sent `Stored` for every block, and each of those woke the writer, who then woke a master.

## What was built

- **One place looks for an existing value** (a6561753): `ExistingValues`. `Reserve` carries a save's keys, so the client's probe, its part of a deadline, and the verifying in `Reads` are gone.
  A request passes the write window before any lookup, so that one limit covers both, and equal keys in flight would meet there too.
- **Recent misses.** An engine saves what it has just missed. A wrong hint costs a copy and no promise, and the first `KeyTaken` clears all hints.
- **Runs** (e1b311cd). A holder answers when the last block that came with the first has arrived, and adds its room. The notes are those of format 10, in one send, so this works with 0.1's owners.
- **One poll of the core for a run of pulls** (b732f368).
- **Larger windows**, and **one link for a run**.

## What each gains

32 AMD EPYC cores, `conversations-fast` of `bench/main_job.py`, with direct restores and the one-pass copy. Each row changes one thing, by a switch in a trial build whose windows had 21 MiB.
**Each is one run,** and the machine became about 7% quicker after the row for 4 MiB, so there are two references. Hits vary by 0.02 between equal runs.

| | GB a core-second | Owners' cores | Masters' | Save, p50 / p99 in ms | Hits, of LRU's |
|---|---|---|---|---|---|
| memcached | 0.132 | 2.75 | | 2.9 / 21 | 1.058 |
| None of this | 0.080 | 6.34 | 2.24 | 17.1 / 68 | 1.133 |
| **All but the one link** | 0.097 | 5.18 | 1.86 | 16.8 / 68 | 1.142 |
| Without runs | 0.085 | 5.70 | 2.01 | 17.2 / 65 | 1.092 |
| With a poll for each pull | 0.092 | 5.32 | 1.82 | 16.7 / 68 | 1.120 |
| Without spinning for the core's lock | 0.097 | 5.14 | 1.82 | 17.2 / 71 | 1.139 |
| Without recent misses | 0.095 | 5.41 | 1.97 | 17.5 / 67 | 1.169 |
| Windows of 4 MiB | 0.093 | 5.42 | 1.88 | 15.3 / 57 | 1.148 |
| **All but the one link, again** | 0.102 | 4.74 | 1.68 | 15.7 / 60 | 1.123 |
| A quarter as many links for saves | 0.115 | 4.35 | 1.60 | 16.3 / 64 | 1.158 |
| An eighth of the probes | 0.110 | 4.52 | 1.68 | 16.0 / 62 | 1.169 |
| Masters' rounds 200 µs apart for each entry, not 500 | 0.097 | 4.64 | 2.57 | 9.7 / 48 | 1.154 |
| A write window of an eighth of the pool | 0.106 | 4.67 | 1.66 | 14.8 / 48 | 1.144 |
| An eighth of the headroom for fetches, not half | 0.109 | 4.62 | 1.68 | 14.9 / 52 | 1.149 |
| Those two, and twice the headroom | 0.105 | 4.64 | 1.68 | 14.2 / 37 | 1.113 |

Sampled context switches fell from 25,000 a second to 13,700, with direct restores' part in that. The masters' link threads went from 3,020 to 1,175, and their logs' only from 2,040 to 1,920.

**Chosen.** Windows lie between the two that were tried, at the half of the headroom that puts may take. A run stays on one link, while a lone large value is still striped, which the trial's cruder rule gave up.

**Not chosen.**

- Spinning for the core's lock (b732f368) gained nothing once pulls shared a poll.
- Fewer probes cost the agent trace a point of hits, on real owners and in the model.
- A save's p50 is mostly the wait for the masters' next round, which is 8 ms when every shard has an entry. Closer rounds cost half as much again of the masters' time, and engines save in the background.
- A save's p99 is waits for the window and for evictions, in pools of 512 MiB. More headroom costs hits, and the fetches' half is what views and streams rely on in a flood.
- Pushing bytes into promised room would spare two of a save's dozen wake-ups, and one message for a run only some encoding. Neither was built. Nor was one `sendfile` for a run: in a full pool its blocks need not lie together.

## The hits that faster saves lost

Earlier trials had lost 2 to 4 points on the agent trace, and the guess was that bursts outran the headroom. The main cause was that they looked for no existing value at all.
A chain that has a gap is saved again from there, and most of the rest is still in place. Writing it again takes room on two owners, and so evicts values for copies that the shard then turns down.

| `agents-fast`, one run each | Hits, of LRU's | GB a core-second | Save, p50 / p99 in ms |
|---|---|---|---|
| None of this | 0.977 | 0.449 | 16.5 / 113 |
| Never look first | 0.950 | 0.447 | 21.4 / 116 |
| Look, except after a recent miss | 0.973 | 0.506 | 19.2 / 120 |
| And [a chain is new after four lifetimes](window.md) (5c042784) | 0.994 | 0.507 | 18.5 / 122 |
| The same, with windows of 4 MiB | 1.010 | 0.491 | 14.6 / 95 |

## Where it stands

Three runs each, in turns, on the same kind of machine. b5b6797b also has one master lead all shards of a small fleet, which the trials above did not.

| | Baseline | b5b6797b | memcached | Aim |
|---|---|---|---|---|
| GB a core-second: `chat` | 0.65 to 0.67 | 0.92 to 0.96 | 0.96 to 1.07 | 1.25 times memcached's: missed |
| `agents-fast` | 0.32 to 0.33 | 0.54 to 0.59 | 0.58 to 0.62 | 1.25 times: missed |
| `conversations-fast` | 0.079 to 0.087 | 0.119 to 0.128 | 0.152 to 0.162 | as many: missed |
| Save, p50 / p99 in ms: `chat` | 6.1 to 6.2 / 18 to 20 | 6.8 to 7.3 / 24 to 25 | 1.3 to 1.5 / 9 to 12 | half the baseline's: missed |
| `agents-fast` | 25 to 26 / 172 to 185 | 21 to 22 / 141 to 158 | 3.5 to 5.1 / 42 to 44 | missed |
| `conversations-fast` | 16 to 17 / 61 to 68 | 17 to 18 / 67 to 72 | 2.7 / 19 to 20 | missed |
| Hits, of LRU's: `chat` | 0.994 to 0.995 | 0.997 to 0.998 | 0.98 to 0.99 | 0.97: met |
| `agents-fast` | 0.91 to 0.93 | 0.99 | 0.80 to 0.90 | 0.97: met |
| `conversations-fast` | 1.14 to 1.17 | 1.13 to 1.15 | 1.03 to 1.05 | 1.15: met in one run |

Saves on `chat` are slower than at the baseline, though they took 4.9 / 16 ms in the trial. The likely cause, not tested, is that the gap between rounds is for each master,
so that one leader may propose a third as many entries as three did.
