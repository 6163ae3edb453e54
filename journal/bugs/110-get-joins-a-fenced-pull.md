# Bug 110: a get joined a pull from an owner that had been fenced

**Found by** a check of the core, on a data link of 3 MB/s.

**How it showed.** A large value was being pulled from an owner that was cut off from the masters, and that owner was removed. A get that began after `poolkv remove` had returned joined the pull, which read 14 MiB more from the removed owner.
The bytes were the key's right value, as they must be, since their checksum is in the record.

**The cause.** A fetch kept the sources that it had planned. The fix of [bug 10](10-fence-told-too-soon.md) hid fenced sources only in new lookups.

**The fix.** A fetch for which a get has waited takes nothing from a source that is no longer a member, and goes on to the next. A repair that no get has joined still takes the bytes, which may be the last.

That left a host that had not heard of the fence, which comes from the root's leader. Now it knows when it may have missed one. A fence holds a whole lease after the shard has it,
so a lease that runs then was given under a roster with that fence, and each renewal tells its roster's version. An owner that has heard less from the root, or has no lease, makes a lookup
for each get that would join a pull. The pull then counts only if that answer names its source, and no master names a fenced one.

**The tests.** `AGetTakesNoBytesFromASourceThatWasFencedDuringThePull`, those of `MissedFence`, and `test_a_reader_that_is_cut_off_from_the_root_takes_no_bytes_from_a_fenced_owner`.
The last depends on a race, and passed one time in four without the fix.

**The cost.** A pull from a fenced owner runs to its end, and is then made again from another. While an owner is behind the root, so may be one from a relay that a later answer
happens not to name. A renewal has one more field, and the wire is version 10.

**Where the line is.** A check of this fix let an earlier get's pull end while a later get was still waiting for its lookup, on a host that was cut off from the masters. The later get then took that copy.
We count that as a hit in its own host's cache, and left it: the get never waited for the fenced owner, and one that began a moment later would take the same copy, as it would any that came from an owner fenced since.
To forbid it, a fence would have to end every copy that was ever pulled from that owner, repairs included.

**Not chosen.** Making the removal wait for every owner, which would let any that is cut off hold it up. And a lookup for every get that joins a pull, which a hot prefix would pay for with no fault at all.
