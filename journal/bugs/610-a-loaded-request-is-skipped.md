# Bug 610: a request that had waited for room was never run after its load

**Found by** a check of the connectors.

**How it showed.** A connection to LMCache broke under a load, whose pages stayed held. A later hit waited for room, got it, loaded, and then got no answer from an idle vLLM.

**The cause.** [The fix of 553](553-a-given-up-load-blocks-the-queue.md) skips a request that did not fit until more pages are free. It went on skipping one that had since got its pages, and so held them itself.

**The fix.** An allocation that succeeds ends the skipping.

**What stays.** LMCache never reports the load whose connection broke, so its pages stay held. That is part of K20.
Nothing proves that its server will not copy them. That server does not wait for a running transfer when a worker unregisters, and orders transfers only within one connection.
To give the pages back by a timer would risk a wrong answer. They come back when LMCache's server is restarted, unless a proxy hides that.

**The test.** `test_a_request_that_waited_for_room_runs_after_its_load`
