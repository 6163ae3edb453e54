# Bug 409: a disk that paused once never shut down

**Found by** a check of disks and stops, which paused the disks for 3 s in a fleet's shutdown. A second signal then lost 30 of 400 values.

**The cause.** An overdue write was never queued again. After ten seconds the owner turned to a drain, for good, and that had no target.

**The fix** is those of [bug 408](408-a-stop-while-reclaiming-a-full-disk.md), for a short pause, and of
[bug 407](407-a-stop-before-an-heir-has-joined.md), for a long one. It costs nothing more.

**The test** is `HardStops.AShutdownOutlastsAPauseOfEveryDisk`, with pauses of 3 s and 25 s.
