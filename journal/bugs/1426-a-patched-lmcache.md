# Bug 1426: a patched LMCache was accepted, and shared with the tested one

**Found by** a tester of LMCache and the tier, on whole servers.

**How it showed.** One host's LMCache had a patch of one line, which took the layers in another order. A host with the tested release then gave wrong tokens.

**The cause.** LMCache was judged by its number, and counted among the libraries that decide no byte.

**The fix.** It has parts, as the engines have, and is refused if one differs. A digest of its whole package is in the keys three times: for the scheduler, for each rank, and for its own server.

**The cost.** Hosts share through LMCache only if their builds of it are equal, and `POOLKV_EQUAL_BUILDS` does not cover it. Each of those processes hashes 90 MB as it starts.

**The test.** `test_a_changed_lmcache_is_refused_both_in_vllm_and_in_its_own_server` and `test_a_server_with_any_other_code_finds_no_chunk`.
