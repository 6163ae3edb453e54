# Bug 1428: a read in a late destructor used freed memory

**Found by** a tester of the clients.

**How it showed.** A C++ worker read into buffers from the destructor of a static or `thread_local` object, and ended with SIGSEGV.

**The cause.** The buffers for sealed chunks were `thread_local` vectors, which had been destroyed by then.

**The fix.** `RecycledBuffer` keeps its spares on shelves without a destructor, one for each core. A plain `thread_local` array would have
put 64 KiB into every thread of the user's program.

**The cost.** Two atomic exchanges for each buffer that a read takes, on a line that its core has.

**The tests.** `client_exports` refuses a library that registers any destructor. `WithCluster.AThreadsLastDestructorMayReadIntoBuffers`
makes such a read.
