# Bug 750: the tool of 0.2 finished an upgrade to 0.3, and reported a timeout

**Found by** a check of upgrades.

**How it showed.** Every daemon was of 0.3. The old tool's `upgrade finish` said after 30 s that the masters had not confirmed. The fleet had risen to format 12, with no way back.

**Cause.** The order names no format, so the masters took it for their own. It is answered after the rise, which ends the links of older programs.

**Fix.** The root's leader refuses it on a link of an older format, and says which tool to use. To answer before the rise would have left the worse half: that tool's manual says that `finish` may be repeated, and means format 11 by it.

**Test.** `test_an_older_tool_is_told_that_it_cannot_finish_the_upgrade`. **Cost.** None.
