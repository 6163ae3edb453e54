# Bug 422: a page that vLLM had half copied was saved

**Found by** a check of the connectors.

**How it showed.** With Qwen3-Next and `--prefix-match-unit` on vLLM 0.32, one server answered a prompt and then a longer one. A second server gave wrong tokens for the longer.

**The cause.** A hit that ends within a page makes vLLM copy that page. 0.32 copies one view for each address, and a state's view covers only the start of attention's page.
So vLLM is wrong by itself, and we kept and spread the page.

**The fix.** On 0.32 a server whose coordinator allows such hits is refused. It is asked, and not the flag, since groups whose pages differ in length allow them too.

**What else was considered.** To replace vLLM's function. This is the second fault of that feature in that version, after [bug 197](197-a-state-left-within-a-page.md),
and one run with the function patched does not show that it is the last.

**The cost.** Hits within pages need vLLM 0.36.

**The test** is `test_a_server_that_would_half_copy_a_page_is_refused`, on a real server.
