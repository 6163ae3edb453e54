# Bug 746: an `Interruptible` that threw during a write ended its process

**Found by** a check of the clients, as a lead.

**How it showed.** In C++, `should_stop` threw while a put or a commit awaited its answer, and `std::terminate` was called. Reads passed the exception on.

**Cause.** That wait was in the destructor of `Commits`.

**Fix.** It is a call of its own. Commits that are left are cancelled, as at a timeout.

**Test.** `Calls.AnInterruptibleMayThrowOutOfACommit`

**Cost.** None.
