# A failover that costs what has changed

**The problem.** A new epoch voids an owner's grants, and it may have missed revocations. So it looked up every copy in those shards. With 600 owners and 17 million
keys, one master's death cost 6.7 million lookups, just when the others were busiest.

| Option | |
|---|---|
| Look nothing up until it is read | A holder follows a hint only under a grant, so restores would be refused for a pool's turnover. A deleted pinned value would never be freed. |
| Replicas keep a log of recent changes, and the owner says where it stopped | It needs a position in every renewal, a rule for snapshots, restored backups and long cuts, and the old way as its fallback. |
| The new leader walks its table for each owner's records | 350,000 records for each shard, on a writer that has just taken over. |
| **Sums of fingerprints** | Chosen, and the only one built. It compares states and not histories, so it is right after any fault, and decays bucket by bucket into the old way. |

[protocol.md](../src/owner/core/integrity/README.md#after-a-new-epoch) has the rules. A replica pays one more cache line for each holder of a change, and 256 bytes for each owner and shard. That was not timed by itself.
A wrong sum matches once in 2^64. Leaving out two of a bucket's *n* copies has *n*²/2 chances, so about 2^-54 with 37 copies, and only where more than two have changed.

## What was not obvious

- **A sum grants a key that the new leader doubts.** A leader did not await the revocation of a value that ended while its key was unsettled, since no lookup could have granted it.
  Sums can. Without the mended rule (`await-in-doubt`) the simulator read a stale value in its 56th seed, and without the comparison in its 14th.
- **A lost `Saved` cannot be decoded,** because a pending copy does not know its holders. Looking up all pending copies first would cost most where two million are in flight.
  So only those of a bucket that differs are looked up, and the sums are asked for again.
- **No leader knows the caches.** One that is read needs a lookup anyway, and one that is not makes room first. They are looked up only so that an idle pool frees ended values,
  and a large fleet does that at 24,000 a second. So this part of the cost still goes with what is held.

## Figures

`bench/main_job.py control-failover` on a quiet VM with 32 EPYC cores, one run each. The busiest of five masters is killed at the full rate, with a burst of two million placements.

| In the ten seconds after | Audits | Lookup p50 / p99, ms | Lookups refused | Of the burst, committed and aborted | Calm p50 / p99 before |
|---|---|---|---|---|---|
| Every copy is looked up | 6,715,000 | 75 / 1,372 | 0 | 1,338,000 and 662,000 | 36 / 145 |
| Sums | 288,000 | 48 / 1,026 | 0 | 1,188,000 and 812,000 | 37 / 142 |

The caches' pace accounts for up to 240,000 of the 288,000. **The aim of a p99 of 100 ms is missed.** That machine was full before the fault: the masters took 17.6 of their 19 cores,
the synthetic owners 12.9 of 13, and two fifths of the saves were refused. We did not trace the slowest lookups.
