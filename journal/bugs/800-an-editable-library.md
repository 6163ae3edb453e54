# Bug 800: an editable library was in no key

**Found by** a check of [the fix of 766](766-a-stray-file-parts-engines.md), which caused it.

**How it showed.** Engines whose plugins had different such libraries shared, and one gave wrong tokens.

**The cause.** Its distribution listed only a `.pth` file.

**The first fix** also counted a package that is loaded, or has a distribution's name. A reader saw that this missed one that is imported later. Tests then showed two more gaps. Beside built files that a distribution lists, as with scikit-build, the source passed for kernels that the library had built. And a finder like Meson's names no real folder.

**The fix.** The question is turned round. Whatever can be imported counts, but for a stray: a name in the engine's own source that is not loaded, that no distribution lists, and that only the launcher's folder provides. Unlisted files are left out only where their own folder has listed ones. In both vLLMs and SGLang, as the tests install them, every digest stayed the same. A check then read that an old finder without `find_spec` would end the start, so such a one is not asked.

**What stays.** A stray that the engine does import later. Until then nothing tells it from the unused file of [766](766-a-stray-file-parts-engines.md). That is part of [K12](K12-unjudged-settings.md).

**The cost.** A module that is loaded, or on `PYTHONPATH`, parts engines if it uses PyTorch and the engine seems to import its name.

**The tests.** `test_a_loaded_library_that_no_distribution_lists_is_covered`, `test_an_editable_library_is_covered_before_it_is_imported` and `test_so_is_one_beside_the_launcher_if_it_is_installed_or_a_plugins`. Their finders are stand-ins.
