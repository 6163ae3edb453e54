# One message for a chain

**The problem.** Each key of a `match` had its own message, table entry, closure and timer at the owner, and the client sent one batch of 1,024 after another.
A million tokens' 16,000 keys took 46 ms. We also took the keys for much of the masters' cost at 600 hosts.

**The choice.** A lookup that wants no grant needs no epoch and no state, so a call's keys go to each master [as one message](../src/owner/core/metadata/README.md#chains).
Anything unusual falls back to single keys, so the rules for tombstones, quorums and late answers are still written once. A late chain is not sent again, which would double the load of
a master that is slow. Its keys become pending lookups whose answer is the chain's.

All figures are from `bench/main_job.py` on a quiet VM with 32 EPYC cores, with one build and a switch for each change.

| `match`, 16,000 keys on other hosts, each after 50 ms of idleness | p50 / p99, ms |
|---|---|
| Before | 45.7 / 54 |
| Only several batches under way | 28.1 / 38 |
| Only chains | 30.5 / 40 |
| Both, three runs | 16.7 / 21, 15.6 / 22, 17.6 / 23 |

**The aim of 10 ms is missed.** One batch's round trip is 1.9 ms, through four stages with cold caches. In a profile on a busy machine the client took about 7 ms for the whole match, each master's
link thread 5, and the owner 5, over half of that in cache misses on its table of hints. In those runs the client began with two batches and added one for each answer. It now sends six at once, which has not been timed on that VM.

| | With chains | Without |
|---|---|---|
| `conversations-fast`: a restore's p99, ms | 6.5, 5.8, 6.7 | 6.2, 5.9, 6.7 |
| Its GB for a core's second | 0.101, 0.108, 0.094 | 0.100, 0.104, 0.094 |
| `control` with 2 million keys: the masters' cores | 17.6, 17.9, 17.7 | 17.5, 18.0 |
| Thousands of saves refused a second | 111, 75, 116 | 121, 66 |
| A lookup's p99, ms | 180, 168, 191 | 136, 140 |

**The guess about the masters was wrong.** A chain of 40 keys still costs a frame to each of five masters, and the cores did not move. Under that overload the p99 is a quarter worse,
probably since a key for which the master abstains takes a second round trip. Chains are kept for long prompts. Having the writer answer such a key by position would cure that, and is not built.

## Smaller steps

- **One `Hurry` for a shard.** It was off too in the runs of the main job without chains, so it gains nothing that can be measured. It is kept, since it only leaves out repeats.
- **One message for a run of victims** was not built. Evictions already share frames, and a run's keys lie in different shards' logs, so it would save only their envelopes.
- **No probe for keys that were just missed** was there already, and chains feed it.
- **One message for a quorum read** was not built either. The keys that are due together already reach each voter in one frame, and the link thread answers them.
- **The budget for quorum reads** paid for 1,000 keys in the order of their digests, so a long prompt got a part of its keys and no prefix. Now up to 1,024 keys of a failed leader cost one retry,
  but only while the other masters are quick. Otherwise an overload would be multiplied by five for many seconds. This has a unit test, and no measurement.
