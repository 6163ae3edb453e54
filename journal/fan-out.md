# A tree with two ways to each reader

**The problem.** No owner should send a block more than four times, and one sent it five or six times.
Each holder and each cache had two children, and a reader that gave up on its source turned to the
holders. So a holder that waited for a core sent its children to the other, which had already sent
the put's copy and two of its own. To keep whole subtrees off the holders, a relay was given 400 ms,
and that is what a stopped one cost.

**Weighed, and not built:**

- *A source counts, and refers the fifth asker to one of the four.* That holds whatever fails, but a
  referred reader's whole subtree sinks by a level or two, and the tree had no level to spare. It also
  needs the asker's name on the wire, and a window of time over which to count.
- *The reader asks the leader for a new parent.* One more round trip just when the hosts are
  overloaded, and a count of children for every grant.

**The choice** (`1e3e8ea`). The leader names two sources at once: the parent and the parent's sibling.
An owner then has two children and two nephews, and a nephew's way is exactly as long as it was. Each
holder has one child, which leaves room for the put's copies at R ≤ 3, and costs no level when the
hosts are a power of two. Both sources asked before the reader did, so there is no cycle.

That last claim was wrong once owners dropped cached copies within milliseconds. A relay that drops its
copy just as it is named, and then asks again, comes after its own reader, and each waits for the other.
With three small, churning pools and R = 1, about one restore in 5,000 took from 0.7 to 2.9 s, where the
p99 was 8 ms. A pull now names its reader, and a relay that lacks the bytes declines one of its own
sources. For a cycle of three or more, see [below](#a-cycle-on-600-hosts).

Only if both fail does a reader turn to the holders: at once if one has declined or is dead, and
after 400 ms more for each if both are silent. A stopped relay now costs 35 to 38 ms (five gets).

## Patience

With false alarms harmless to the bound, 25 ms seemed enough for everyone. It was not.

5,000 threads and 128 owners on 8 cores, one run each:

| | Failed pulls, in 100 | Most copies sent | Last reader, ms |
|---|---|---|---|
| Before | 0.7 | 6 | 936 |
| Two sources, 25 ms | 140 | 4 | 1,403 |
| As it is now | 1.8 | 4 | 284 |

A ping went out after a fifth of the *unstretched* patience, and opened a link for itself, so every
waiting relay was given a handshake to do. `815803d` ends both. The last row also has cheaper
handshakes, which came at the same time.

On links limited to 400 Mbit/s, most alarms were of another kind: a relay that shares its link among
its children looks like a trickle. On 64 machines that made 148 failed pulls in 100, and the wait was
1,743 ms against 1,325 before. So a relay that has given any sign of life since the pull began gets
400 ms again (`c1469f7`). One that was stopped beforehand, which is the common case, still gets 25.
On another 64 such machines there were then 3 failed pulls in 100, and the wait was 1,360 ms against
1,350 for the old code, which sent five copies where this sent three.

## Why the wait had not looked logarithmic

The first figures were 97, 167 and 308 ms on 8, 16 and 32 machines, one run each. There were two
guesses, and both were wrong.

- *The tunnels share a limit.* In a ring of bare TCP copies each machine received about 200 MB/s,
  whether 8 or 64 took part. But single links ranged from 65 to 300.
- *Blocks travel side by side, so a relay has nothing to pass on early.* With 16 transfer threads in
  place of 2, the wait was 167 ms against 163 to 178 on 32 machines, and 268 against 220 to 245 on 64.
  Asking for blocks strictly in order, under [a ration](small-behind-large.md), made it up to twice as long.

The old code itself, run again, gave 100 and 129 ms on 8 machines, 312, 150 and 197 on 32, and 309 and
202 on 64. So 308 was one draw from a wide spread, probably of where the slow links fell in the tree.

## What the bounds do not cover

The tree is the leader's soft state. A new leader starts a new one, and so a fan-out that spans a
handover can exceed both bounds: we saw six copies, and a way two owners too long. It happened in
the benchmark because new masters even out their shards in their first two seconds, which it now waits
for. Caches that are dropped in the middle of a fan-out shift the places in the same way.

Quorum reads go to the holders and not into the tree, so each holder may send [four copies more](quorum-reads.md#the-cap-on-readers).
The waits that this page gives for a silent source have since become [shorter](slow-sources.md#asking-the-other-after-2-ms).

## A cycle on 600 hosts

Once in about 25 starts of new prompts on [600 hosts](where-the-time-goes.md), 335 hosts stood still for up to 4 s. Their 2,680 transfers began over
two seconds, and all ended together, 4.0 s after the first. That is `kLongestRelayWait`, so they all waited behind one relay that had no bytes.

No log says why it had none, but a cycle fits. A relay that drops its unfinished copy and asks again goes to the end of the list, while its readers
still wait for it. If it was a root, it is then sent into its own subtree, which is half of the hosts, for 340 of 592 sizes of the tree.
No answer is wrong. [It was later shown on 24 real hosts](bugs/N8-relays-in-a-circle.md).

**The cure** is to keep an order that a second ask cannot change. The leader remembers whom it has named to each reader, and puts an owner that asks
again before the first that was sent to it. So every source still comes before its readers, and no message changes. These were weighed, and not built:

| | Why not |
|---|---|
| A shorter limit | It would fail the long prefixes on slow links that the 4 s are for. |
| A relay that drops its copy declines its waiting readers | It does so already. But a reader asks only once it has the blocks before, and by then the relay has its new grant. |
| The owner puts off its `Forget` | The leader would name relays that have nothing, and their readers would turn to the holders. |
| Whoever asks again is sent to the holders | Once a popular prefix has been dropped, that is every host. |
| The leader keeps a vacant place | Lists never shrink, and hosts that come back in another order find their parents missing. |
| Grants have numbers, and a relay keeps only later readers waiting | It adds a field to `Found` and one to `Route`. |

The grants of two leaders can still make a circle together, if a relay drops its copy during a handover. The limit of 4 s ends that.

## No cancelling

The transport could cancel a pull, and nothing did. The only use would be a revoked value, but the gets
that already wait for one may have its bytes, and cancelling would make misses of them. It is gone.
