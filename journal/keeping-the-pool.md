# Keeping the pool through a restart

A restart moved about a whole pool to other hosts. On twelve full owners a rolling one took the p99 from 27 to 223 ms, and a crash of all
owners lost everything, though no machine had failed. This is the host's side of the answer; the masters' is in [heirs](heirs.md).

## Who holds the memory

| Option | Why not |
|---|---|
| Files in tmpfs | They cannot be sealed, so a worker could shrink one and make the owner fault. |
| The old owner hands over to the new | It does nothing for a crash, and both need the ports. |
| systemd's store of descriptors | Not on Kubernetes, nor under `poolkv up`. |
| **A keeper that knows nothing of pools** | It holds numbered parcels of files, for one connection at a time. So it has no reason to change with a release. |

An owner never waits for its keeper once it runs, so a paused keeper can miss a worker. Refusing workers until it wakes would have made it a second thing that stops a host.
Instead each keeper gets a random **receipt**, which stands in the table's memory only while everything has been sent to it. A successor drops a pool whose receipts differ.
The same check covers a keeper that was cut off and lives on, and a deposit that was half made.

## The table

Every block has a row, cached ones too, since a former worker may have a view of any. A checksum alone cannot tell a torn row from a damaged one, and a
row that is lost leaves such a view unguarded. Two copies of each row would double the table. So one cell of journal is written first, and a bad checksum is always damage.
A test steps through each change by the instruction. A value's age lies outside the checksum, so that a read costs one store.

A slide clears its row while the bytes are in neither place. A kill just then loses that one copy.

## Room that others may still use

The plain rule would freeze the whole pool for the longest transfer lease, over 10 s. A full pool could then neither fetch nor save. Instead a row says whether it is being
sent from, and only those stay so long. All rooms stay for one serving lease after a crash; an announced restart voids the index, and needs none. Each guard is an ordinary `Hold`, so the
allocator learnt no new state.

## Stopping and growing

An announced restart ends with `_exit` under the core's lock. Taking the owner apart would release its transfers' rows while the kernel still sends, and there would be two kinds of state to take over.

A sealed file cannot grow. Sparse files of a whole segment would let a worker use memory beyond the pool, so a larger pool copies its short last segment, and former workers keep the old one.
Between 1 and 8 GiB a larger pool can have fewer slots. If a kept block's slot is beyond them, the pool keeps its size and says so.

## Figures

At 25a7c91, on 32 quiet cores, three runs. `bench/replay/rolling_restart.py --workers 24` restarts eight owners of 1 GiB in turn, 96% full:

| | Aim | Runs |
|---|---|---|
| Values lost, bytes moved | none, under 2% | none, 0% |
| Hits against calm's | over 97% | 99.1, 99.5, 99.5% |
| The other hosts' p99 against calm's | 1.5 times at most | 0.99, 1.13, 1.08, of about 13 ms |
| Requests that failed, on any host | | 1, 0, 3 |

Two smaller runs on two busy cores had 18 such failures. Each was a save on the host that was just restarting, and ended with an unknown outcome, as a write in flight may.

`bench/python/all_killed.py` kills three owners of 16 GiB at once, each 95% full with 250,000 copies. In one run on two busy cores the fleet was healthy after 10 s.
All 37,376 pinned values and all 336,384 others were read, and every byte was right. That was before [the second design](#a-second-design-one-visit-to-each-copy).

`poolkv-bench pool --pool 16GiB --block-size 64KiB --fill 0.954 --workers 48 --only-restarts` has 250,000 copies:

| Seconds from the start | Until every worker is served | Until the fleet is healthy |
|---|---|---|
| After an announced restart | 0.42, 0.53, 0.40 | 3.5 |
| After `kill -9` | 0.44, 0.42, 0.53 | 3.4 to 3.7 |
| With a new pool | 0.79, 0.79, 0.81 | 1.0 to 1.1 |

**The aim of a quarter is missed**: it is about half. A new pool is backed on all cores, while one thread rebuilds the slots, the allocator and the line of claims before it serves.
That profile is flat, so what is left to try is serving from the holes while the rebuilding goes on. On three busy cores the times were 0.56 and 1.9 s.

Under `chat` on three busy cores, the table's functions had 0.1% of all samples, without their checksums.

### A second design: one visit to each copy

The profile was flat by function, but not by cause. Five passes visited the copies in the order of their places, with a miss in the cache for each, and each block split the allocator's hole again.

| The heir's time before it can serve, in ms, on two busy cores, one run each | Announced | Killed |
|---|---|---|
| Before | 292 | 337 |
| One pass, into buckets by range of keys, which replace the sorting and the index (494aba8b); adjoining blocks leave the holes together (c2278ad8) | 177 | 227 |

Those two were not timed apart; by the profile the first gains about two thirds. Half of the rest was faults on fresh memory, so the copies are now rebuilt in huge pages (86e1a31e).
That step was not timed by itself. At cd62defb, in three runs on a VM with 32 cores, an heir served every worker after 0.26, 0.26 and 0.25 s, or after 0.32, 0.26 and 0.30 s if its predecessor was killed.
A new pool took 0.76, 0.84 and 0.77 s. **That is about a third, so the aim of a quarter is missed.**

## Wrong guesses

- That rebuilding the allocator would be most of a start. On three busy cores, sorting 248,000 copies for their claims took 44% of it, and the allocator a tenth. They are now put in buckets.
- That the root could forget a pool whose keeper had gone. An owner that crashed just after a new keeper had come was then no heir. The root now remembers the last id.
- That an open slot of release 0.1 can write to the pool after its owner has gone. It has pages of its own, and is refused. Only a commit that is paused in its copy can.

## How the package and the chart announce a restart

| | |
|---|---|
| systemd's `RestartKillSignal=SIGUSR2` | The new unit also restarts a running owner of 0.1, which that signal would kill undrained. |
| A `preStop` hook that sends SIGUSR2 | Kubernetes runs it when a node shuts down too. |
| Asking the API server whether a rollout is under way | Every owner would need a token and a client. |
| **`--restart-at-sigterm`** | Chosen. systemd stops with SIGINT, on which both releases drain. On Kubernetes the keeper's pod goes too exactly when the node does. |

Keepers' pods are all replaced at once, and linger until an owner has the pool. `OnDelete` would, by our reading, keep `helm upgrade --wait` waiting, and an image that is pinned may leave its registry.
The units have been verified, but have never run under systemd.
