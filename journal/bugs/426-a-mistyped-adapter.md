# Bug 426: a mistyped adapter ended the server

**Found by** a check of the connectors.

**How it showed.** On two ranks of vLLM 0.32, `/v1/load_lora_adapter` with a wrong path ended the engine. Without poolkv it is a 404.

**The cause.** 0.32 stops reading at the first rank's failure. Our next check of the weights took the other rank's failure for its own answer.

**The fix.** After any failed call that is no step, the watcher has each rank echo a mark, and drops the answers before it. 0.36 numbers its answers.

**The cost.** One round to the workers after a failed call.

**The tests.** `test_a_call_that_fails_on_two_ranks_does_not_end_the_server`.
