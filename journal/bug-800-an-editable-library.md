# Bug 800: an editable library was in no key

**Found by** a tester of [the fix of 766](bug-766-a-stray-file-parts-engines.md), which caused it.

**How it showed.** Engines whose plugins had different such libraries shared, and one gave wrong tokens.

**The cause.** Its distribution listed only a `.pth` file.

**The fix.** A package also counts if it is loaded, or has a distribution's name.

**The cost.** A launcher's own loaded module parts engines, if it uses PyTorch and the engine seems to import its name.

**The test.** `test_a_loaded_library_that_no_distribution_lists_is_covered`
