# Bug 121: a model's first step changed its name

**Found by** a check of the connectors.

**How it showed.** gpt-oss in bfloat16, on the CPU, logged `the weights changed unannounced` at its first request, with no update. Its first requests found nothing that its peers had saved, and saved nothing. With its experts on
two engines, the server stopped at that request. No token was wrong.

**The cause.** The model builds its rotary table in float32, and its first step converts that. vLLM's warm-up takes that step before the weights are named, but on the CPU it is skipped if the server is eager and is given
the size of its cache. The tier, which would have left the pool, runs only on a GPU.

**The fix.** Where vLLM skips its warm-up, the plugin runs one empty step in its place. Leaving the table out of the digest was no choice, since it decides every page.

**The test.** `test_a_table_that_the_first_step_converts_does_not_change_the_name`. The server with two engines now answers and shares too.

**The cost.** That step, at the start.
