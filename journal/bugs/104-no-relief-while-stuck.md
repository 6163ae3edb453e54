# Bug 104: a repair waited for room that only a relief could make

**Found by** a review of the fix of bug 70, and then shown on real processes.

**How it showed.** Two small owners were 70% pinned, and two large ones shared further pins. One of the large ones died. The repairs filled both small owners, and 108 values
stayed short of copies for good, since the only room was on the owner that held them already. Puts were refused.

**The cause.** A leader relieved nobody while any copy of its shard was missing or due to move, however long that lasted. A dead owner's values with R = 1 had the same effect.

**The fix.** Repairs still come first, but for one lap over the records only. Reliefs then run beside whatever repairs are left, until another owner's copies must go.
A target that declines a relief is now doubted only for reliefs. By reading, it lost the next ten seconds' repairs to fuller owners, which may have to evict for them.

**The test.** `test_pins_make_way_for_missing_copies_that_only_crowded_owners_can_take`. No test shows the doubt.

**The cost.** After the first lap, reliefs share a shard's four orders at a time with the repairs that have failed once.
