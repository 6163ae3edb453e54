# Bug 551: a picture's hash still ended vLLM in a MultiConnector

**Found by** a check of the connectors.

**How it showed.** The request of bug 510 ended 0.32 with "Encoder cache miss", where poolkv was one of a `MultiConnector`'s.

**The cause.** We took it that another connector would bring the pages of every such request.

**The fix.** It fails alone there too, unless its `do_remote_prefill` says that a prefill server sends them.

**What stays.** By reading, a request that says so and gets no pages still ends 0.32, as an uncached picture's does without poolkv.

**The cost.** With a connector that moves prefills without that flag, a client must send the picture.

**The test.** `test_a_picture_that_is_given_only_by_its_hash_fails_alone`, with a neighbor.
