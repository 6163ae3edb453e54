# Bug 970: a hash that leaves out what a draft reads ahead

**Found by** reading how the hash of a block changed from vLLM 0.31 to 0.36, before those between were accepted. No release had it, since 0.3 refused 0.33 and 0.34.

**The cause.** A draft's page depends on the token after it. The connector took the mere presence of `num_hash_lookahead_tokens` to mean that vLLM's hashes cover that token.
vLLM 0.33 has the name, and makes it 0 in any server with a connector. 0.34 does so with `disable_lookahead_block_hashes`. A hit would have loaded a draft's page that was computed for another next token.

**The fix.** The connector reads the number, and its keys cover whatever remains.

**The test.** `test_a_drafts_chunk_depends_on_that_token_where_vllms_hashes_leave_it_out`, on 0.36's scheduler with that number set to 0.
