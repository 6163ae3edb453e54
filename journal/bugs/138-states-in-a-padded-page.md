# Bug 138: the tier loaded a Mamba page whose states lay elsewhere

**Found by** a check of the engines.

**How it showed.** Two vLLM servers ran a hybrid model on the tier, one with two speculative tokens and one with three. The second loaded the first one's chunks, and nearly all of its recurrent state was wrong.
The layers, the scheduler and the tier were real. The forward pass was a stand-in, since it needs a GPU.

**The cause.** Each speculative token adds a row to the first state in such a page, which shifts the second. Padding keeps the page's size the same. The tier's keys had only sizes, and guessed the rest from the configuration,
of which they left out the number of speculative tokens. The connector has always named each layer's own description of its pages.

**The fix.** That description is now in the name that the connector, the tier and LMCache share, so no setting that changes it needs to be known. So is the interleaving of context parallelism, which the check saw by reading.

**The test.** `test_pages_of_one_size_are_kept_apart_if_their_states_lie_differently`.

**The cost.** All of vLLM's keys change once.
