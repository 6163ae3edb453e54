# Bug 166: the documents promised to notice a buffer that changes

**Found by** a reading of the client's guide, which said that a write whose bytes change while they are copied is refused.

**How it showed.** Another thread overwrote a buffer of 8 MiB during its put. 62 of 300 such puts were saved as a mix of both contents.

**Cause.** The client compares each 32 KiB with its source just after copying it, which is there to catch a bad copy. It sees a change only in that piece and in that instant.

**Why no copy can know.** Let the writer stop half way before the call, and go on after it. Every read during the call then sees the same mix, just as if the caller had meant those bytes.
A second pass would cost as much again, and still miss that.

**Fix.** The documents say what the caller must do: finish writing, also from a device, before the call, and leave the bytes alone until it is done.
