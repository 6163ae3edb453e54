# Bug 1240: the advice for a missing drive destroys sound copies

**Found by** the independent check, which emptied one drive on each of three owners.

**How it shows.** 32 values had their last copies on those drives, and stayed awaited. The status and the logs advised
`poolkv remove --force`. That would have removed three owners with 5,600 sound copies, and lost every value that lay on two of them.

**The cause.** The advice was written for a disk of one drive, where an owner without its disk has little else to lose.

**The fix.** Each text now says to drain the owner first. There is still no order that gives up only a missing drive's copies.

**The test** is `test_last_copies_outlast_every_change_of_the_list`, which reads the advice.
