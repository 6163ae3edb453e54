# Bug 765: a reset dropped saves well within their timeout

**Found by** a check of [the fix of 59](59-reset-waits-in-the-callers-process.md), which caused it.

**How it showed.** An owner paused for 1.2 s, and the prompt before a `sleep()` had no hit afterwards.

**The cause.** Saves were given up once no batch had ended for half a second. A slow store looks the same.

**The fix.** That part was undone. As in 0.2, only `timeout` says when a save has stalled.

**The cost.** Bug 59 stays open for saves.

**The test.** `test_a_reset_in_the_callers_process_does_not_wait_for_the_store`, whose case of a save must fail.
