# Bug 150: a worker can block its owner by punching holes in its own files

**Found by** a tester of the fix of [bug 149](bug-149-two-replies-in-one-mailbox.md). It is older than that fix.

**Open.** It takes a worker that sets out to do it. No value was lost or wrong.

**How it shows.** A worker maps its mailboxes many thousand times, has many threads punch holes in that file, and hangs up. Its owner stands still and loses its leases until that worker is killed.

**The cause.** A punch visits every mapping under the file's lock. The owner [frees a removed worker's pages](bug-53-mailboxes.md) on its own loop, and waits for that lock. It also waits, for a second or two, if it touches a page of such a file during a punch.

**Why it is not fixed.** The freeing could go to another thread, with the pages charged until it ends. That was not tried. The second wait stays for as long as the owner touches any file that a worker can write,
and a seal against holes would forbid the worker's writes too.

**The test.** `test_a_worker_that_punches_holes_in_its_mailboxes_does_not_block_its_owner` is expected to fail.
