# Bug 945: `poolkv remove` ended last copies with no question asked

**Found by** reading the manual, which said so.

**How it showed.** Two owners with disks held 30 pins, and both were stopped. `poolkv remove` succeeded for each, and every pin was lost.

**The cause.** The root fenced whoever was named. It does not know the records, and asked nobody who does.

**The fix.** [The root has the shards count last copies](../last-copies.md), and refuses short of `--force`.

**The tests.** `test_dead_owners_with_last_copies_are_removed_only_by_force`, `test_two_removals_do_not_count_on_each_other`, and `last_copies_test.cc`.

**The rest.** A holder that had just died still counted as live for 1.5 s, and a tester of the journal's leads lost all 20
pins so. Now [every owner must show after the count that it runs](../last-copies.md#evidence-that-still-holds-at-the-commit).
See `test_no_removal_counts_on_a_holder_that_has_just_died`.
