# Namespaces, and clearing one

A fleet serves many models, and nothing could drop one model's blocks: a delete needs the key, and nobody keeps millions of those.
A clear had to be linearizable and take about a lease, with no cost to a lookup, to a record's 64 bytes, or to the workers' frozen layout.

## Where the namespace is written

Only the last of these was built.

| Option | Why not |
|---|---|
| A prefix on the key | Keys are arbitrary bytes, so some default key equals any prefixed one. No master could tell a digest's namespace. |
| An id in the digest | Release 0.1's digests use all 128 bits. With a mark of 40 bits, about ten default keys a year would pass for a tenant's. The 78 bits left for the hash would give a wrong block about once in a century. |
| The generation in the digest's secret | Hosts change over at different moments, so it needs two phases and a "stale" answer on every read path. An open slot would commit under a dead digest. |
| **A secret for each name, and the generation in the record** | Chosen. No read names a namespace, and a lookup pays one comparison. |

## How a clear travels

It goes through the root, and not to each shard from the owner: once committed it reaches every shard, though its caller dies. It rides in the roster, which shards already copy.
Its tombstone is an ordinary one under a key of its own, so settling, failovers and snapshots needed no new rule.

The owner first reads the root's version, and then asks for a clear after that one. So the root remembers no requests, a late copy does nothing, and hosts that clear at once share a clear.

| At the owner | |
|---|---|
| End the epoch | Every other tenant would lose its grants too. |
| Unpublish before confirming | A walk over up to two million copies, with every read waiting. Kept for the default namespace, whose workers may be of release 0.1. |
| **Suspend that namespace's local hits, confirm, and then walk** | Chosen. Its workers ask the owner until the walk is over. |

## Wrong guesses

- **A record had three spare bytes, not four.** A `static_assert` said so. Ten bits are the id, so the count comes round after 16,383 clears, and twice in a round all leftovers are swept at once.
- **The suspension was first to be read before the index.** An owner that wakes takes a clear and a renewal together, so a worker must read it after the lease (rule 14 of the model).
- **An heir waited for ever** in the simulator's 29th seed with kept pools. Its `Saved` was withheld, a clear ended the value, and no `Revoke` named it. Now a claim is always answered.
- **Ids were to be given for good.** One namespace for each training step would have used them up, so `remove` frees one. A put therefore names how often its id was freed, and an owner also suspends the ids that its workers were once told.

The simulator catches seven of the twelve sabotage switches within 20 seeds, and `abstain-in-clears` in 63. Its pools are swept in one step, so 500 seeds missed the two of the owner, and also `abstain-before-clears`. Those four, and the switch for removals, have unit tests.

## Ten million values

`bench/python/clear.py` on a VM with 32 EPYC cores, one run each. Its 90 owners and three masters share those cores. The clear itself took 0.34 to 0.36 s.
The aim was a p99 of another namespace's lookups, from the client to a master and back, within 1.5 times calm's.

| An owner ends | A shard sweeps, in a step | Readers | Calm p50 / p99, ms | In the first second | Until the records are swept |
|---|---|---|---|---|---|
| 32 copies each millisecond (4578d5ec) | 8 pages | 4 at 2,000/s | 0.34 / 0.86 | 112 / 278 | 1,269 / 2,800, for 14 s |
| 8 each millisecond | 4 | the same | 0.35 / 1.05 | 0.50 / 7.1 | 0.51 / 19.6, for 23 s |

Each reader makes one lookup at a time, so in the first row it fell behind once one took over 0.5 ms, and the seconds are its queue.

The likely cost is that every owner woke each millisecond. Now an owner ends 64 copies with its periodic tasks, every 25 ms, and a shard sweeps 4 pages.
The cleared namespace's local hits stay suspended for longer, about 13 s for 33,000 copies, unless new saves hurry the walk. In one run at cd62defb the clear took 0.26 s and the sweep 23 s, while the p99 went from 1.7 to 4.3 ms. That is 2.5 times, so the aim is missed.
With 420,000 values on three cores of a busy machine, and one reader at 500/s, p50 / p99 were 0.39 / 5.1 ms in calm and 0.36 / 3.3 after the clear.
