# Bug 1415: an owner counted as the holder of values that its pool could not serve

**Found by** a tester who ran a fleet by the manual.

**How it showed.** An owner was started with a pool of 6 MiB and a disk with values of 8 MiB. The status was healthy. After one other owner's crash, none of them could be read.

**Cause.** Every load goes through the pool, and nothing compared a row with it.

**Fix.** A drive with such a row is unusable for that run, and is left as it is. Its copies are repaired from other hosts, and last copies stay awaited. The log says what to do.

**Cost.** One such row costs the whole drive, until the pool is as before or the folder is emptied.

**Test.** `test_a_disk_with_values_beyond_its_pool_counts_for_none`.
