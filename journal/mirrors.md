# Mirrors: reads that ask no master

At 1.2 million gets a second, a lookup's p99 was 82, 269 and 157 ms in three runs of release 0.3, against an aim of 1 ms.
Three rounds of tuning had not closed that. So two owners now mirror each shard, and reads grow with the hosts. This
entry is about the design and the masters' side. [The rules](../spec/mirrors.md) are written out apart.

## The trial

A rough patch on 0.3, on 32 cores with 8 owners. Medians of three runs, in ms.

| Restore p50, p99 | 0.3 | Mirrors | Waited for no master |
|---|---|---|---|
| `chat` | 2.0, 6.6 | 2.1, 6.7 | 99.9% |
| Agents | 5.0, 13.1 | 5.0, 13.1 | 98.5% |
| All masters stop for 30 ms in 100 | 6.7, 45.5 | 2.4, 7.7 | 99.9% |
| Masters on 4 cores, beside 120 synthetic owners | 3.0, 12.0 | 2.5, 8.1 | 99.9% |

Five masters under 600 synthetic owners took 15.6 cores with lookups, 12.8 without, and 13.2 with the feed instead. So
lookups were only a fifth of their work: mirrors free the reads, and make no write cheaper.

| Rejected | Why |
|---|---|
| A home for each tag | A digest keeps only 5.6 bits of its tag, so keys must change. A hot tag sends one host 36,000 questions a second. |
| A home for each key | 41 questions for a chain, not 2.8. |
| The index on every host | Each host would apply 600,000 changes a second, and keep 0.8 GB. |
| Replicas beside the masters | The same design on extra machines, with 20,000 questions a second on each of five. |
| Puts that wait for no mirror (built) | 6 of 850 handoffs missed. |
| Puts that wait for both (built) | A dead mirror made the saves' p99 206 to 975 ms. |
| Puts that wait for both for 100 ms, and readers that ask one (built) | With one mirror cut off, half the readers restored 0 of 4 acknowledged blocks for 0.8 s. A stall of 80 ms made puts take 81 ms, not 2. |
| The whole table again after a failover (built) | With 1.46 million records, evictions' p99 was 0.85 s, not 0.12. With 2.6 million, puts' p99 was 19 s. |

## Who names the mirrors

The options below were argued, not built.

**The root** could spread shards exactly. But only a shard's leader sees that a mirror is late or whole, and only it can
hold a put back, so every change would cross two logs. **Every owner hashing over its roster**, as in the trial, cannot
drop a late mirror, and names a newcomer before it has its table. So each leader names its own.

Plain rendezvous hashing gives each of 8 owners 12 shards, give or take 3. Leaders that go by loads which owners report
would all flee the same owner at once. Instead each works out the same plan for all shards, with bounded loads.

Keeping any mirror that works would leave a new fleet's first two owners with every table. Following the plan at once
would move tables at each of 600 starts. So a sound mirror moves only after 5 to 10 s of calm. `MirrorChoiceTest` bounds
the result: growth from 2 to 600 owners moves each table at most once, and at most four in 100 ms.

Lateness is counted in reviews, and against the partner. By the clock alone, a leader that had been paused, or an
overload of all owners, would reload every table just when that hurts most.

## Stale lineups

A put awaits one mirror, and a miss needs both. That fails when {A, B} becomes {A, C}: C confirms a put, and a reader
with the old pair asks A, which lags, and B, which is no longer fed. To wait until every reader has heard would take a
lease whenever any host is down. Instead answers carry the lineup's version, and puts wait for one round trip, until A or
B has heard. A new leader must know both lineups, which is why they are in the log. Without that, its puts would wait
for every owner's renewal, or for a second.

## What the first rules missed

- **A save that finds a value.** Its lookup sees a record as soon as that is applied, and the save was then acknowledged
  before the put. Holding such lookups back would stall gets too. A barrier from the saver to the leader would queue
  behind an overloaded writer. So `Found` has one more bit, from a bitmap of 1,024 stripes that the link threads read,
  and the save looks again if it is not set. The price: a quorum cannot set it, so a save of a block that is there
  now needs its shard's leader, as any other save does.
- **A new leader doubts keys whose puts were acknowledged.** A table without them misses those puts, and a table that
  waits for them waits for the doubt, which waits for the table. Hence keys that are withheld.
- **Only a whole table covers.** [The model](../spec/mirrors.pml) shows a miss if the first page of a resumption does.

A batch gives each key's present state, and not what happened to it. So batches, pages and resumptions are one function,
and no order within a batch matters. Comparing sums of buckets would need no ring, but the thousand or so changes that a
failover leaves open would spoil a quarter of 4,096 buckets.

## Measured

One shard of 350,000 records, three masters and five owners, at -O1 on four cores of a busy machine. One client put a
value every few ms. Three runs each.

| | |
|---|---|
| A paused mirror was dismissed, and its successor was loading | at the status of 0.63, 0.60 and 0.62 s |
| That successor was serving | after 5.6, 5.2 and 4.5 s |
| Puts' p50, p99 and worst meanwhile, ms | 4.7, 33, 67; 3.6, 26, 51; 2.7, 21, 313 |
| The same just before | 4.0, 13, 17; 3.6, 13, 15; 2.5, 16, 19 |
| Tables loaded after the leader was killed, or as it came back | none |
| The worst put of that failover, ms | 444, 453, 409 |

The cause of the one put of 313 ms is not known.

## What it costs

A mirror that stops holds up its shard's deletes, overwrites, and new saves of keys that have just been evicted, until
its lease ends. Nothing shorter is safe: a link that has closed does not prove that a process has stopped answering. A
shorter lease for mirrors would not outlast a failover.

The leader still passes reads on to the holders. It was to stop, but only it can spare a value whose eviction is under
way, so mirrors report their uses to it.
