# Bug 1275: an heir whose disk opened slowly had its victims repaired

**Found by** `test_a_restart_causes_no_bad_copy_and_no_repair`, on crowded cores. The disk had opened 200 ms after its owner joined. Nothing was lost.
With the opening held up, 16 MiB of puts gave over 500 repairs, before runs and several drives as well as after.

**The cause.** Until its disk is read, an heir [hands its victims back](534-reads-before-the-disk-is-read.md), since the disk may have them.
Those that the write limit had skipped were then found on no disk, and were copied again from the other holder.

**The fix.** The kept table marks a value from its put until a write of it begins. If the disk has kept up, the heir evicts a marked value as its predecessor would have.
The mark lies in a row's padding, where 0.3 writes zero. So the layout is the same, and a value without the mark is handed back as before.

**The test.** `test_nor_do_evictions_before_the_disk_has_opened`.

**The cost.** A run of 0.3 between two newer ones may write a marked value to its disk, and leave the mark. That unpinned value can be evicted while the next run's disk opens.
