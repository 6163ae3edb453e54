# Bug 144: a step's positions were taken for weights

**Found by** a check of the engines, by reading, and shown by another.

**How it showed.** A model with M-RoPE on vLLM 0.36's Transformers backend got a new name at each check. The log said that its weights had changed, and it lost every hit, those in vLLM's own cache too. No answer was wrong.

**The cause.** That backend copies each step's positions into a buffer, and the digest covers every buffer that it does not know as scratch space.

**The fix.** That buffer is now listed as such.

**The test.** `test_the_positions_of_the_last_step_are_not_among_the_weights`.

**The cost.** None.
