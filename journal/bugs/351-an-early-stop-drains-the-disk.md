# Bug 351: an early stop drains the disk

**Found** by a check, which stopped owners just after their start, while their disks were slow to open, and just after `poolkv upgrade finish`. Each moved its whole disk to other hosts. When all were stopped together, the last never went.

**The cause.** The signal chose at once between a shutdown and a drain, and a disk that had not yet been taken over counted as none. The owner then reclaimed every row, only to drain it.

**The fix.** The choice waits for a sound disk, for ten seconds at most. An owner that has not joined still goes at once. To call a drain off instead would have needed a new command at the root.

The test is `Shutdowns.NothingIsDrainedFromADiskThatIsStillOpening`.
