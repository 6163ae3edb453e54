# Bug 110: a get joined a pull from an owner that had been fenced

**Found by** a tester of the core, on a data link of 3 MB/s.

**Partly open.** It can still happen on a host that has not heard of the fence.

**How it showed.** A large value was being pulled from an owner that was cut off from the masters, and that owner was removed. A get that began after `poolkv remove` had returned joined the pull, which read 14 MiB more from the removed owner.
The bytes were the key's right value, as they must be, since their checksum is in the record.

**The cause.** A fetch kept the sources that it had planned. The fix of [bug 10](bug-10-fence-told-too-soon.md) hid fenced sources only in new lookups.

**The fix.** A fetch for which a get has waited takes nothing from a source that is no longer a member, and goes on to the next. A repair that no get has joined still takes the bytes, which may be the last.

**The tests.** `AGetTakesNoBytesFromASourceThatWasFencedDuringThePull`. What is left has an expected failure, in test_fenced_pulls.py.

**The cost.** A pull from a fenced owner runs to its end, and is then made again from another.

**What is left.** An owner hears of a fence from the root's leader, at its next heartbeat. If the pull ends before that, or the owner is cut off from that leader, the get still has those bytes.
To close that, a get that finds a pull under way would have to ask the shard whether its source is still a member, or the removal would have to wait for every owner. The first needs a new question, also for quorum reads,
and the second would let any owner that is cut off hold a removal up. We tried neither.
