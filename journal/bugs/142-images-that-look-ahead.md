# Bug 142: a step could split an image whose tokens see each other

**Found by** a check of the engines, by reading. **No wrong token was seen**, since only vLLM's kernels for GPUs attend in this way.

**How it would show.** In Gemma 3 and its like, each token of an image attends to the whole image. If a step ends within one, the pages so far are computed without the rest. They would be saved under a true hash, and give other servers wrong tokens.

**The cause.** vLLM sets `--disable-chunked-mm-input` for such models, for CUDA and ROCm. But before 0.36 its scheduler obeys that only for a step that begins before the image, and not for one that begins at its first token or within it.

**The fix.** Such a server is refused at the start, unless it runs on the CPU, takes only text, or has both that flag and a vLLM that obeys it.

**The test.** `test_images_whose_tokens_see_each_other_are_refused_where_a_step_may_split_them`.

**In SGLang.** A check of that fix found the same there, with Gemma 4's real masks and a stand-in for the attention: 251 of an image's 256 tokens were loaded wrongly. SGLang falls back to looking back for any image that is not whole in one step,
even after a right hit that ends within it, so turning chunks off is no fix. A model that prepares such masks is refused unless it takes only text: `test_images_whose_tokens_see_each_other_are_refused`.

**The cost.** With images, these models need vLLM 0.36 or later. In SGLang even those of Gemma 4's checkpoints that only look back are refused.
