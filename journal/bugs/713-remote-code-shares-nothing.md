# Bug 713: a model with remote code shared nothing at its first start

**Found by** a check of the connectors.

**How it showed.** An engine in its caller's process found none of its equal's blocks, unless Transformers' cache of modules was left from an earlier start.

**The cause.** Transformers copies the code during the start, and [a file that new gets a random digest](663-a-plugins-own-switch.md).

**The fix.** Those copies are named by their bytes. Their originals were already read both before and after the loading.

**The cost.** None.

**The test.** `test_an_engine_with_remote_code_finds_its_equals_blocks`
