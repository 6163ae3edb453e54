# N32: the fuzzer of the disk's index had its own rule for bounds

**Found by** the check of [the changed tests of durability](../changed-tests-of-durability.md).

**How it showed.** A mistake in the index's rule could not have failed the fuzzer, and no input had a valid tail.

**The cause.** The rule and the joining of tails were private to `disk_index.cc`.

**The fix.** `index_format.h` has `join_tails` and `is_usable`, and both the index and the fuzzer call them. The fuzzer
writes rows with their tails, damages some, and loads whatever the index would believe.

**The cost.** None.

**The test.** `tests/fuzz/disk_index.cc`.
