# Bug 149: two of an owner's threads wrote into one mailbox at once

**Found by** ThreadSanitizer, in one run of `WithCluster.NonsenseRequestsDoNoHarm`.

**How it showed.** It reported a race between two replies, and ended the owner, so the test failed now and then.

**The cause.** The owner relied on the worker to have only one request for each mailbox. The client does, but that test's worker does not. Only such a worker's own replies could be torn.

**The fix.** The replies to one worker are copied under a lock of the owner's own, which is let go before the worker is woken.

**The test.** `Mailboxes.TwoRepliesAtOnceLeaveOneOfThemWhole`.

**The cost.** A lock for each reply, which was not measured.
