# Bug 540: a master without a folder stays

**Found by** a check of the latest fixes.
With `--stay-while-needed`, a master that had lost its folder stayed at SIGTERM, though both others were well.

**Cause.** Its own stalled disk made `spare_masters` 0, while the leaders still counted on its vote.

**Fix.** The gate leaves its own disk's state aside, and so asks only whether the others suffice. It costs nothing.

The test is `test_a_master_goes_while_both_others_are_well`.
