# Bug 87: an interrupted step loses the end of a load

**Found by** a check of the fix of bug 69.

It broke promise V3, as a stall. It needs a vLLM in its caller's process, whose caller goes on after a step has raised. A server ends instead.

**How it showed.** A Ctrl-C came in the forward pass of the step that would have reported a load's end. The request kept its pages and waited for ever, and so did every
later `generate()`. The end of a save was lost in the same way, and its pages were held until a reset.

**The cause.** vLLM asks a worker for its reports even in a step that raises, and then drops them. The worker told of each end only once.

**The first fix** had a worker repeat the reports of a step that had no output. It could not serve several ranks, since vLLM may have counted some of theirs, nor LMCache, nor a load
whose order never reached the worker.

**The fix** replaces that. After a failed step the scheduler has the workers end all transfers, and frees the saves' pages. Once the last step that could report a load has ended,
it tells vLLM itself that the load has failed. That request loads no more, so no rank's old report can count for a new load. Both connectors use `vllm/connector/_lost.py`.

**Amid the bookkeeping.** A Ctrl-C can also come between two statements of vLLM's scheduler, or ours, which no hook can make whole. One between taking a save's pages and
noting it held them for good. So the signal now waits for the end of the engine's call. To defer it only around the scheduler would have dropped that step's outputs, and a
request that had ended would have been awaited for ever. A second Ctrl-C does not wait, so that a hung engine can be left, and nothing is promised after that one.

**The cost.** The step after a Ctrl-C waits for the transfers that are under way, as [a reset does](59-reset-waits-in-the-callers-process.md).

**The tests** are in tests/integrations/test_vllm_interrupts.py. `test_a_request_goes_on_after_a_ctrl_c_has_cost_it_its_load` has a real engine, with each connector, and ends with a real signal.
