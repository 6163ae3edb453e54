# Bug 1482: `--max-model-len` parted the tier's servers

**Found by** a tester of LMCache and the tier, on whole servers.

**How it showed.** Two servers of a Llama that differed only in that flag shared nothing, and `differences` showed two digests.

**The cause.** The tier's format covered that length, which only sizes a metric there.

**The fix.** It is left to the weights' name, which has it for the models that read it. The format's fields are logged in place of their digest.

**The test.** `test_all_that_decides_a_chunks_bytes_is_in_its_key`, which had demanded the miss.
