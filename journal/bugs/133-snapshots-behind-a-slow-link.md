# Bug 133: a successor behind a slow link never caught up

**Found by** a check of the masters, as a lead, and shown on real processes afterwards.

**How it showed.** A new host took 4 Mbit/s, and the fleet had 60,000 values. After 50 s it had been sent 25 MB, several times their records, and had the state of no shard. With 30,000 values it took 30 s, and 15 MB for 2 MB of snapshots.

**The cause.** A leader gave a snapshot up after a second without headway, and began again. Each leader sends two at once, with up to 576 KiB of each on the way. So a chunk waited for longer than that behind the others,
and each new beginning made the queue longer.

**The fix.** A link keeps its order, so the leader need not guess. After that second it gives up only if the follower has answered a beat that was sent after the chunks, or has no link. Otherwise it waits for up to 10 s.

**The test.** `test_a_successor_behind_a_slow_link_catches_up`.

**The cost.** A follower that hangs while it takes snapshots holds up a leader's others until its links end, which takes 5 s, and not for one. No format changed.

**What is left.** By reckoning, a link that needs over 10 s for one chunk of each stream still gets nowhere. With two leaders that is about 0.6 Mbit/s.
