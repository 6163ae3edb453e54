# Bug 621: the status page aborted a master that was out of descriptors

**Found by** a check of the operator's tools, which read the daemons' checks.

**How it showed.** With its limit on files used up by idle connections, a master died of SIGABRT at a request for `/status.json`.

**The cause.** That page, like a master's stop, asks the others through an event loop of its own. Loops and timers took a descriptor that they could not get for a broken invariant.

**The fix.** They throw `std::system_error`, as a thread that cannot start does. The survey turns it into an error, so the page gives 503. A daemon that is starting says why, and exits with 1.

**The test.** `test_a_master_outlasts_a_want_of_descriptors`
