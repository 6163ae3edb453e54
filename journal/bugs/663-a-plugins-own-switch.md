# Bug 663: a server that a plugin had patched saved under a plain server's name

**Found by** a check of the fix of K12.

**How it showed.** A sound vLLM gave wrong tokens from 512 cached ones. Another had the same plugin, switched on by a variable, or had had the plugin's file replaced while it started.

**The cause.** The name covered which files were there once the model had loaded, and not what ran.

**The fix.** A layer is named by the modules from which its methods come, so a patched one differs whatever switched it. Each `VLLM_` variable that vLLM does not know is in the key.
A file that has changed since the process began gets a random digest, and a warning.

**What stays.** A patch of a free function, switched in another way, is part of K12.

**The cost.** A server whose files change while it starts, even by a new hard link, shares nothing until it is restarted.

**The tests.** `test_a_patched_server_shares_nothing_with_a_plain_one` and `test_code_that_is_replaced_after_its_import_passes_for_no_other`.
