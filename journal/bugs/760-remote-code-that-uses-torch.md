# Bug 760: Transformers' whole cache of remote code was in the key

**Found by** a check of [the fix of K12](K12-unjudged-settings.md), which caused it.

**How it showed.** Equal engines shared nothing at a first start, or once a host had run another model.

**The cause.** That cache is on `sys.path`, and passed for a library.

**The fix.** That of [766](766-a-stray-file-parts-engines.md).

**The cost.** None.

**The test.** `test_an_engine_with_remote_code_finds_its_equals_blocks`
