# Bug 510: a picture that was given by its hash ended vLLM

**Found by** a check of the clients.

**How it showed.** A request with `kwargs_data: null` ended 0.32 with "Encoder cache miss", where plain vLLM answered from its caches.

**The cause.** Since the fix of bug 423 those caches go by an input's tensors, so a hash alone finds nothing, and vLLM schedules it with nothing to encode.

**The fix.** The request fails alone, before it is scheduled.
The same check suspected that a caller in the engine's process could reuse an input's buffer after it was named. That was so, and the tensors are now copied as they are named.

**The cost.** With vLLM's cache of processed inputs off, a client must send the picture each time. One copy of each input.

**The tests.** `test_a_picture_that_is_given_only_by_its_hash_fails_alone` and `test_an_input_stays_as_it_was_named_if_its_caller_reuses_the_buffer`.
