# Bug 335: a slow disk taken for hung

**Found by** the fault harness, in `full-disk-storm` with seed 1. Every disk took 100 ms for each call, and one machine's had gone back in time. An owner
with a sound disk disowned 109 good copies, and one value was lost.

**The cause** had two parts. The log showed the disowning, and the rest was found by reading.

- A value's write ended only when all changes to the index had been written, one call for each scattered row. After many deletes that took over five seconds.
- Any operation that was so late made the disk count as hung, so the copies that were asked for were given up, though the drive's readers were idle. Each of those added another clear.

The simulator had excused it: its rule for a hang was a copy of the core's.

**The fix.** A write waits only for its own row. Loads go on while only writes are overdue. A disk hangs only if a read is overdue and nothing has ended for three seconds,
and a stall of writes sends one read to find that out. So a disk that does hang is known as soon as before.

**Tests.** `ADiskThatIsOnlyBehindWithItsWritesGivesNothingUp`, `AWriteDoesNotDependOnTheClearsOfOtherRows`, and a scene of the simulator, which now excuses a copy only for an overdue read (`spare-slow-disks`).

**The cost.** Scattered clears take a round trip to the child process for every four, which was not timed.

**What remains.** If the reads of both holders' disks hang for five seconds, a value that is asked for meanwhile is still given up, and reported lost. It is never a pin.

**The rest of it.** A review of the known issues showed that a hang of both disks for 9 s still lost every value that was asked for. Any failed read counted as damage, too. Now only a mismatch ends a copy, and the simulator excuses neither. A save has a stranded, unpinned value evicted, and exact gets give `Retry`. `Mender` replaces a row on a bad sector once its bytes are in memory. Its first version did so at any early error, and a test lost a value whose rewrite then failed; so a row must now fail again after another has been read. Tests: `test_values_outlast_a_fault_of_all_their_disks`, `DisksThatHangForLongGiveWayOnlyToSaves`, `ErrorsOfEveryDiskEndNoCopy`.
