# Bug 1500: a killed `poolkv-disk` is not replaced

**Open.** Found by a tester of clients' records. Nothing is lost.

**How it shows.** After one SIGKILL to the child, its sound drive fails every call until the owner restarts. With R = 1, values that are only there give `Retry`.
The stop that the log asks for did not end either, which was [N11](n11-stay-that-saves-nothing.md).

**The cause.** A drive starts its child once.

**What a fix would take.** A new child, with new channels for twenty threads. It must get the very files that the first had open, since blank ones in their place would end every copy as damaged. The gap must count as a failed sync. None of that was tried.

**The test** is `test_a_killed_disk_process_is_replaced`.
