# Bugs 1532 and 1533: repairs and drains evicted beside a disk that had room

**Found by** testers of the operator's procedures and of clients' histories.

**How it showed.** A new owner's disk was still opening when repairs (1532) or a drain (1533) began. They filled its pool, and pushed each other out. With a working disk, a drain evicted the values that were being put meanwhile.

**Cause.** Repairs waited only for a disk that could write. And repaired copies were always written first, so the line of new values stood still until they had left memory.

**Fix.** For a minute, an owner whose disk is opening declines unpinned values that its pool has no spare room for. Repairs then wait until those that it took are written. Repaired copies and the line take turns.

**Cost.** Beside puts that keep a disk busy, repairs get half of its writes. A drain to a disk that hangs as it opens waits a minute.

**Tests.** `DiskRestarts.NothingIsEvictedForRepairsToADiskThatIsStillOpening`, `test_a_drain_waits_for_a_disk_that_is_opening` and `DiskTier.NewValuesAreWrittenInTurnWithRepairedOnes`.
