# Bug 1563: a client could give the salt that stood for another's arguments

**Found by** a tester's reading of the source, and shown by the test below.

**How it showed.** Under vLLM's scheduler, a request with no `extra_args` hit the pages of one that had some. It matters for a model that computes from them.

**The cause.** Those arguments are hashed into `cache_salt`, and anybody could compute that digest and give it as their own.

**The fix.** A derived salt has a prefix, and a client's salt with that prefix is derived again.

**The test.** `test_a_client_cannot_give_the_salt_that_stands_for_anothers_arguments`
