# Bug 6: `if_absent` overwrote a pinned value

**Found by** the review of 3b8f549 that went through its admitted limits.

**How it showed.** With one holder paused for two seconds, a `save` of other bytes replaced a pinned value that every host could read. No event told of it.

**The cause.** The shard let `if_absent` replace any value that was short of a copy, on the guess that the new bytes were the same. The fault
harness excused that after any fault.

**The fix.** A value gives way only as it could have ended anyway: as a loss if all its holders are fenced, or as an eviction if it is short of copies
and not pinned. Both are told. For a pinned value the put waits for the repair, and then verifies the copies.

To replace a pinned value when the size and the checksum are the same was weighed, and not built. All blocks of one size that end in their own CRC32C have one
checksum, so that would be the same guess.

**The tests.** Three in `tests/cluster/values/test_saves.py`, which fail at 3b8f549, and `shard_state_test.cc`. The simulator catches `keep-pinned` and
`evict-to-replace`. The fault harness's checker now wants an eviction for each replacement, and has no excuse for a pinned value or a lost pin.

**The cost.** While a pinned value cannot be repaired, a `save` of its key is refused after its timeout or 10 s, even with the right bytes. The
error says that a plain `put` replaces it. A value that takes the place of a lost one no longer inherits its pin.
