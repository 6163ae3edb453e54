# Bug 76: moving the only master stranded its owners

**Found by** a check of the operator's tools.

**How it showed.** A fleet's only master was moved as the guide said. No owner found it again, and to restart them loses every value.

**The cause.** Owners hear of a new address from a master that they still reach, and there was none.

**The fix.** The steps were wrong, and no code could mend them: the news has to come before the move. The guide now has `add-master` first for such a
fleet.

**The test.** `test_the_only_master_can_move_if_its_owners_are_told_first` follows the new steps. It passes without any change to the programs.

**The cost.** Nothing is served from the order until the master runs again. One that has been moved too early has to be moved back first.
