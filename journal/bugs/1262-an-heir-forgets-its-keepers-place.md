# Bug 1262: an heir's record forgets its keeper's place

**Found by** reading the fix of [1040](1040-a-hidden-keeper.md).

**How it would show.** A run registers with the kept pool, and dies before its first report commits. The next run cannot see the keeper,
and has a disk or a second keeper. It finds no place in the record, goes by the rule for release 0.3, and leaves the pool behind unguarded.

**The fix.** An heir's record has its predecessor's place until the heir reports its own.

**The cost.** If the keeper has moved and that very run dies before its report, the next is judged by the old place. Unless it is handed the
pool at the same path, it may then wait as for a hidden keeper.

**Test.** `HeirsTest.TheKeepersPlaceOutlastsHeirsThatNeverReport`.
