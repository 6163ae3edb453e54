# Bug 555: a decoder missed a cached prefill of whole chunks

**Found by** a check of the connectors.

**How it showed.** As bug 428, with a sliding window and 1,024 tokens: the decoder hit 0, and not 768. With 1,023 or 1,025 it hit.

**The cause.** The prefill checked that it could save the window at its last whole chunk. A decoder computes the last token, so here it needs the window one chunk earlier.

**The fix.** `_can_save_end` checks where a decoder's load would end.

**The cost.** The prefill server computes such a prompt again, as it does those of other lengths.

**The test.** `test_a_decoder_finds_a_cached_prefill_of_whole_chunks`.
