# Bug 534: an heir with a kept pool evicts values that lie on its unread disk

**Found by** a tester of the fixes of 354 and 523. Workers only read, and 3 of 150 values ended while one disk opened
slowly, and 30 to 35 when none opened.

**Cause.** Reads need room, and no victim has a row yet.

**Fix.** An heir whose disk is opening now gives up only its own copy. **Still open** if no holder's disk opens: the
shard then sees no holder that could keep the value, and ends it. Pins are safe.

**Tests.** tests/cluster/disk/test_reads_before_opening.py.

**Cost.** Those copies are repaired.
