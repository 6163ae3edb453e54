# Bug 107: the status said "200B saved, of which 8KiB pinned"

**Found by** a review of the operator's tools, and then shown on real processes.

**How it showed.** With one small pinned value.

**The cause.** The first figure counts the values' bytes, and the second the room that pins take up, with their padding. So neither is a part of the other.

**The fix.** The line now reads "200B saved and 0B cached; pins take up 8KiB".

**The test.** `test_the_status_does_not_call_the_padding_of_pins_saved`.

**The cost.** A script that reads that line must change. The JSON is as it was.
