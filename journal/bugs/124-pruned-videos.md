# Bug 124: a hit on a pruned video gave wrong tokens

**Found by** a check of the engines. Pruning needs a GPU, so it was shown on the CPU with one attribute of vLLM's runner set by hand.

**How it showed.** With `--video-pruning-rate`, a Qwen2.5-VL server gave wrong tokens after every hit that covered a video, even for the very same request.

**The cause.** The tokens that survive decide the positions of all that follows. vLLM corrects those only in a step that computes the video, and so never after a hit. The pages that follow are wrong too, and were saved.

**The fix.** Such a server is refused at its start, by the connector, the tier and LMCache's connector alike.

**The test.** A case of `test_a_server_whose_chunks_it_cannot_name_is_refused`.

**The cost.** A server that prunes videos cannot use poolkv.
