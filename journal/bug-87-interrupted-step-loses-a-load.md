# Bug 87: an interrupted step loses the end of a load

**Found by** a tester of the fix of bug 69.

**Partly open.** It breaks promise V3, as a stall. It needs a vLLM in its caller's process, whose caller goes on after a step has raised. A server ends instead.

**How it showed.** A Ctrl-C came in the forward pass of the step that would have reported a load's end. The request kept its pages and waited for ever, and so did every
later `generate()`. The end of a save was lost in the same way, and its pages were held until a reset.

**The cause.** vLLM asks a worker for its reports even in a step that raises, and then drops them. The worker told of each end only once.

**The fix.** Each step's orders say which steps have ended, and which of those had no output. The worker keeps what it has reported until it hears of that step, and reports
again what was dropped, failures included. To the scheduler that is a report that comes late, as any may. No page is given back on a guess.

**What stays open.**

- Several ranks. vLLM counts their reports, and may have counted those of the failed step. One that came twice could stand for another rank's, whose thread
  still writes to the pages. So nothing is repeated there.
- A step that raises before the worker has begun its loads, or while the scheduler takes in its output. The worker cannot repeat what it never began, and the second
  does not count as a failed step.
- LMCache's connector, whose reports are its own. That is by reading, and no test shows it. The tier was not examined.

A tester of the fix also saw vLLM give wrong tokens from its *own* cache in the first step after a Ctrl-C: 187 answers of 1,795, with no connector at all.
With poolkv it did so too, but none of 600 replays from the pool was wrong.

**What was considered, and not built.** After a failed step the scheduler could report every load that it still waits for as ended, which would also mend lost orders. But
an overlapping step may already carry the true report, and vLLM stops at a second. And a Ctrl-C can come between the start of a load's thread and the worker's note of it,
so that the pages would be given away under that thread. Either is worse than the stall.

**The cost.** Two more numbers in each step's orders, and one for each step that has failed. It was not measured.

**The tests** are in tests/integrations/test_vllm_interrupts.py. `test_a_request_on_two_ranks_goes_on_after_an_interrupted_step` and
`test_a_request_goes_on_if_the_step_that_orders_its_load_never_reaches_the_worker` are expected to fail.
