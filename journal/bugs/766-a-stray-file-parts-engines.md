# Bug 766: a file beside the launcher parted equal engines

**Found by** a check of [the fix of K12](K12-unjudged-settings.md), which caused it.

**How it showed.** An unused `stability.py` that imported PyTorch cost all hits.

**The cause.** Any name that looked imported in the engine's source was sought on all of `sys.path`.

**The fix.** Only names that a distribution has installed count.

**The cost.** It caused [bug 800](800-an-editable-library.md), whose fix has replaced it.

**The test.** `test_a_patch_or_a_plugin_changes_it_and_the_place_of_the_install_does_not`
