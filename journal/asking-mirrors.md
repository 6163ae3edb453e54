# Asking the mirrors

**The problem.** At 1.2 million gets a second, a lookup's p99 was 82, 269 and 157 ms in three runs of 0.3, and three rounds of [tuning the masters](full-rate.md) had not closed that. While all masters stopped for 30 ms in every 100, a restore's p99 went from 6.6 to 45.5 ms. Mirrors take lookups off the masters. This is about whom a reader asks, and for how long it waits.

## Whom

| Option | What it did |
|---|---|
| One mirror, and the other after 2 ms | The trial. It needs a put to wait for both mirrors, or to pass a late one over. With one mirror cut from its leader, half the readers restored 0 of 4 acknowledged blocks for 0.8 s, and a mirror that stalled for 80 ms made puts take 81 ms, not 2. |
| **Both at once** | A put waits for the first only, and a dead mirror costs a hit nothing. It doubles the questions: at the trial's 32 to 35 µs each, from 0.04 to 0.08 of a mirror's core at 600 hosts. |

Only one of the two is asked to report the uses. The reader chooses it, since it knows which is late. An owner that is a mirror looks in its own table first, and asks its partner only for the rest.

An exact `match` and a get ask the mirrors too, since a value that a mirror has is exact. Their misses then cost a second round trip, to the leader. Engines do not match exactly.

## For how long

| Option | Why not, or why |
|---|---|
| 2 ms | Where a round trip is longer, every key goes to both sides. And hosts that are all short of cores all turn to the leaders at once. Not built. |
| A timeout for each mirror, as in TCP | A mirror that is always slow earns a long one, though the leader is quick. Not built. |
| A retry budget | A dead mirror's misses must go to the leader, and would empty it. Not built. |
| **2 ms and twice the masters' round trip** | Renewals keep that current. It covers a long network and a starved host. If everybody turns to the leaders, they slow down, and the wait grows. At worst they get 0.3's load. |

A late mirror's answer still counts if it beats the leader's, or a hiccup of 3 ms would cost the masters' whole stall. A mirror that has been late is asked but not awaited, so a miss goes to the leader as soon as its partner has answered.

## Fetches into the pool

These want a grant and a place in the tree of relays, which only the leader has. In the trial, asking a mirror first spared 99.9% of the restores of views, but a stampede of 128 hosts on 8 cores took 2.1 to 3.2 s, not 1.4 to 2.1. So views and prefetches ask the leader first, and the mirrors after 2 ms and twice their round trip. A mirror sends only four hosts a second to one value in that way. The holders would turn the others away, but only after they had made room and spent their budget for retries, and a prefetch tries nothing twice.

Hot values went the same way at first. These are single runs of `poolkv-bench replay --owners 8 --store poolkv-copies --lookups always` with small blocks, on four busy cores. The wait for mirrors was raised to 500 ms, so that they count what asks a master by design and not by lateness.

| Restores that waited for no master | `chat` | Agents | Conversations |
|---|---|---|---|
| A hot value asks its leader first | 94.2% | 99.6% | 99.8% |
| **It asks the mirrors first** | 100% | not run | not run |

A read brings one hot value at most, and a stampede's readers find the prefix cold. The leader is still asked for the grant, but nobody waits for it.

## Judging a leader without lookups

Evictions avoid the shards of a leader that is overdue, and only a late lookup made one so. A late put would not do: it may wait for a disk, or a whole lease for another owner. So a leader that says nothing at all for 20 ms after a put, a lookup or a renewal gets an empty chain, which a link thread answers. A stopped leader is now found in 40 ms, not 20.

## What it came to

Three runs in turn on 32 cores, with sealed links. The commit before has everything but the leaders' feed, so no mirrors.

| | Runs |
|---|---|
| `bench.mirror_targets calm --flags "--duration 13"`: restores that waited for no master | 99.4; 99.5; 99.8% |
| The same with `stutter` | 99.9; 99.6; 99.8% |
| Its restores' p99, of calm's | 1.11; 1.01; 1.20. With no fault that ratio was 1.06; 1.06; 1.21. |
| `fanout`, 8 hosts, median and worst ms | 92, 106; 96, 103; 89, 133. Before: 79, 96; 80, 97; 84, 96. |
| 32 hosts | 109, 119; 111, 155; 109, 142. Before: 109, 121; 106, 115; 103, 112. |

**So `fanout` was worse**, by 15% on 8 hosts. Each of a key's hundreds of waiters then had a hedge of its own, and each hedge searched them all. A key has one now, which has not been timed, so that cause is a guess. The next to try is a longer wait for the leader.

## Wrong guesses

- *Those empty chains are rare.* A crowded master holds its answers back for 20 ms, so each put drew one. A test that counts frames showed it. They now wait 40 ms longer there.
- *A long-silent mirror needs only an empty question.* A host that seldom reads kept old silences of both mirrors, and its next read needed a master. The simulator found it. The question has the keys now, and a silence is forgotten after a second without one.
- *Few restores meet a hot value that is not yet local.* It cost `chat` its target, as above.
