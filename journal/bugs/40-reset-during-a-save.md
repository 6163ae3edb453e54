# Bug 40: vLLM could not sleep or reset while a save held pages

**Found by** the review of 3b8f549's engine integrations.

**How it showed.** In its caller's process, `sleep()` after `generate` raised an error. On a busy server a reset of running requests answered 500.

**The cause.** A save gave its pages back only when a later step reported its end, and a reset takes no step. Loads held theirs likewise. With overlapping
steps vLLM itself also keeps a preempted request's pages for a connector's sake.

**The fix.** Before a reset that could otherwise succeed, the scheduler asks the workers to wait for their transfers and their device, and then takes back
all those pages. A request whose load is dropped starts afresh. No request gets pages until that load has been reported, since the report of a failure names
pages. A first version waited for ever if such a request was aborted before its load had begun, which was found by reading.

**The tests.** tests/integrations/serving/test_in_process.py, `test_running_requests_can_be_reset_while_they_load_and_save` in test_unproven_blocks.py, and
`test_running_requests_can_be_reset_after_any_step` in test_vllm_unproven.py. They fail at 3b8f549.

**The cost.** A reset is answered only when the transfers have ended, which a silent store puts off until they time out. In its caller's process it drops
the saves that no check has yet passed.

## The first fix made the scheduler wait for poolkv

That broke promise V6: with a silent store, a reset stopped every request on the server. But vLLM lets a call to a server's engine answer with a future, as
`/pause` does. So such a reset now waits in `Resets` while the engine goes on stepping, and runs after the step that reports the last transfer. Meanwhile a
reset of running requests lets no transfer begin, which costs those requests their hits and saves. An engine in its caller's process has no loop and serves
nobody during a call, so there the caller still waits. tests/integrations/test_vllm_resets.py fails with the first fix.

The tier had the same wait already at 3b8f549, in `drain_jobs`, which vLLM calls when it resets its CPU tier. That reset now waits in the same place. Its test
is `test_a_reset_of_the_cpu_tier_waits_for_a_save_while_steps_go_on`, in which no model runs.

## LMCache's connector had no share in that

A reset of running requests answered 500 while one of LMCache's loads was under way, and any reset stopped the scheduler until its stores had ended. Both
connectors now get their pages back through one `PageRecall`. The two tests of resets in serving/test_lmcache_loads.py, on a server and in the caller's
process, fail without it. The cost is that such a reset waits for as long as LMCache's server stalls. They ran on vLLM 0.32. By reading, 0.36 can put a load off
for a step, and a reset in the caller's process within that step would still fail.

The wait in the caller's process is now [bug 59](59-reset-waits-in-the-callers-process.md).
