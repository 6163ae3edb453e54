# Bug 22: a request that scored its prompt changed another's adapter

**Found by** the review of 3b8f549's engine integrations.

**How it showed.** A request with `prompt_logprobs` and an adapter ran at once. Its step read the adapter's files again under a running request, or on a CPU
gave the adapter to requests that had none. Their blocks were saved under the old names, and another server gave wrong tokens.

**The cause.** The connector made requests wait by answering "not yet" to vLLM's lookup. vLLM overwrites that answer for any request that skips the cache.

**The fix.** The wait is now part of the scheduler's own test of whether a waiting request may start, which every request passes through, and which comes
before any connector is asked.

**The tests.** `test_a_request_that_scores_its_prompt_changes_no_others_adapter` in tests/integrations/serving/test_unproven_blocks.py has both cases on
real servers, and test_vllm_unproven.py the first on the newest vLLM. They fail at 3b8f549.

**The cost.** Such a request waits for its adapter as others do. The connector leans on one more private method of vLLM's, and a vLLM without it fails at
its start.
