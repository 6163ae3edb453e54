# Bug 5: a save was acknowledged on a copy that had gone bad

**Found by** the review of 3b8f549 that went through its admitted limits.

**How it showed.** One holder's copy was changed, a `save` of the right bytes succeeded, and the other holder's death lost the value.

**The cause.** Nothing read the copies. An earlier recheck had done so on the saving host alone, and was
[removed](../bad-copies.md#the-recheck-inside-save) because it went ahead of all other checks and outlived its calls.

**The fix.** That of [bug 4](04-save-on-dead-holders.md): a holder answers `Verify` only after it has taken its copy's checksum. A bad copy is
disowned, and the save then replaces the value or waits for its repair. These checks have a queue of their own, which the scrubber
serves only when it has nothing else to do. So they delay the scrub or a repair by at most the one batch under way, of about 16 MiB. All who wait for one
copy share one reading, and a request is dropped once its asker has stopped waiting.

**The tests.** `test_a_save_over_a_bad_copy_survives_the_good_holder`, and `test_a_write_of_the_right_bytes_mends_what_its_host_reads`, which has its
`save` back. Both fail at 3b8f549. `Saves.TheirChecksWaitBehindARecheck` has the order of the queues, and the simulator catches `verify-bytes`.

**The cost.** A save of what is there reads every byte on each holder: see bug 4's table. One thread does that on each owner, so
saves that ask for more than it can read wait, and are refused in the end. A bad *cached* copy on the saving host is still left to the scrub.
