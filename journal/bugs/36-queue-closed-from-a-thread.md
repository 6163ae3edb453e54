# Bug 36: closing a queue from outside its loop left its awaiters asleep

**Found by** the review of 3b8f549's clients and owners.

**How it showed.** A task awaited a call, and another thread or a signal handler closed the queue. The task slept on beyond its timeout.

**Cause.** The waiters' futures were completed from outside the event loop, which nothing woke.

**Fix.** The closer asks the loop to do that, by `call_soon_threadsafe`. The loop watches a duplicate of the queue's descriptor, since
the queue's own is closed before the loop hears of it, and its number could be given to another file.

**Test.** `test_closing_a_queue_from_outside_its_loop_ends_every_await`, in `tests/cluster/clients/test_closed_clients.py`.

**Cost.** Two more system calls each time that a queue goes from having no awaiter to having one.

## An await that began during the close got the wrong error

It raised `InvalidArgument`, even for a put that may have been saved, or now and then `OSError`, when the descriptor was closed just before it was duplicated.
The duplicate is now made in one step. If the queue is already closing there is none, and the await waits for the closer, and gets the call's own outcome.
The test is `test_an_await_that_begins_while_its_queue_closes_gets_the_calls_own_outcome`.
