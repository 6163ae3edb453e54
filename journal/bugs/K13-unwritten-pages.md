# Bug K13: pages that no step had written could be saved

**Found by** a reading of the journal.

**How it showed.** vLLM 0.32 skips the draft for a whole step if one request is too long for it, and we saved the draft's pages. After a Ctrl-C, the next step hit pages that the interrupted one had left unwritten.

**The cause.** vLLM hashes a page as it plans a step. We did not know of the skip, and learned of a failed step only from the next one's output.

**The fix.** Such a step's pages, and all that is computed from them, stay out of the pool, as another connector's do. A step that raises empties vLLM's prefix cache at once.

**The cost.** Those hits.

**The tests.** `test_pages_for_which_the_draft_was_skipped_are_not_saved` and `test_the_next_step_finds_no_page_that_an_interrupted_one_left_unwritten`.
