# Bug 135: a prompt got pages that had been rotated for a longer one

**Found by** a check of the engines. A search for the same class then found it in SGLang.

**How it showed.** A LongRoPE model ran through the Transformers backend of vLLM 0.32. One server computed a short prompt in the same step as a long request. An idle server on another host loaded those pages, and gave wrong tokens. No fault was needed.

**The cause.** Transformers chooses the frequencies of LongRoPE and of dynamic RoPE in each step, by the highest position in the whole batch. So does SGLang's own LongRoPE. A page then depends on tokens that no key covers.
The digest of the weights sees Transformers' frequencies, but those of the last step and not of the next.

**The fix.** Both plugins look through the model's layers at the start, and refuse a server that allows a request long enough to make one of them change. They go by the layers and not by the engine's version,
so a rotation that the engine has fixed is allowed, as vLLM's own LongRoPE is.
A check of the fix found that PhiMoE still chooses one of two scales by the batch then, so it is refused if they differ.

**The tests.** `test_a_model_that_rotates_by_the_longest_request_is_refused`, for each engine. SGLang's shows on its real layer that a key depends on its neighbor. No real SGLang server was run.

**The cost.** Such a model can use poolkv only up to its original length, or with vLLM's own implementation. A layer that does the same under other names is not recognized.
