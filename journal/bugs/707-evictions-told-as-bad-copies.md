# Bug 707: a plain restart told of thousands of bad copies

**Found by** a check of clients' histories. Three restarts under puts, with a sound disk and a low write limit, gave over 3,000 `bad_copy` events and 800 repairs. Nothing was lost.

**The cause.** An owner whose disk has missed writes [gives up only its own copy](K2-one-failing-disk.md) of a victim. An heir could not know how its predecessor's disk had fared, so it always did that until its first lap had ended.

**The fix.** The kept table says whether the disk had kept up. The word lies in bytes that 0.2 never writes, so the layout is the same. An heir of 0.2 finds zero there, and is as careful as before.

**Two quick restarts** still did it. Each heir cleared the word, and set it again only after its first lap. Now it stands until a run has no disk, or a new one, or one that fails or opens late. The wait for the masters does not count as late.

**A copy that its disk has truly missed** is still given up alone and repaired. So may one be that was saved while the disk opened, or in the next second: to evict it could end a value that another disk has.
We tried to tell no event for such a copy. But a `save` may replace a value that lacks one, and nothing then said why: *ailing-disks* failed in 2 runs of 17.
Its bytes are good, so it is now told as `dropped_copy`. That is a value in format 12, and shows as `bad_copy` until the upgrade is finished. The repair remains.

**The test.** `test_a_restart_causes_no_bad_copy_and_no_repair`.

**The second check.** `backups`, seed 7, holds because of the new kind: it had 4 such copies before, and 9 after.
`upgrade-to-everything`, seed 7, held before, and failed after with 23 losses of unpinned values, on a machine with a load of 1,200. One owner had dropped 168 copies within a second, and then the other holders' drives were damaged, before the repair.
That owner had inherited no pool, so the table's word had no part in it. An overdue write would explain it, but the record does not show one.
