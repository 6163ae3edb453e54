# Bug 714: SGLang returned false experts for loaded tokens

**Found by** a check of the connectors.

**How it showed.** With `--enable-return-routed-experts`, a server that had loaded a prompt gave other experts than the one that had computed it.

**The cause.** SGLang keeps them in a table by slot, which only a forward pass writes.

**The fix.** The backend refuses that flag, and `--enable-return-indexer-topk`, which by reading is alike.

**What stays.** Such a server must do without poolkv.

**The test.** `test_answers_that_only_a_forward_pass_gives_are_refused`
