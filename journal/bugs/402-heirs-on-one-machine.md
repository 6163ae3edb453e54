# Bug 402: two heirs on one machine both dropped their copies

**How it showed.** A check of the owners corrected one `--machine` to its neighbour's, and restarted both. Every pin that they shared was lost.

**The cause.** A claim was judged by the rule for placing new copies, so each was refused because of the other.

**The fix, and its cost.** In format 12 every true claim is accepted. `Roster::usable_copies` counts the two as one, and repair parts them. In format 11 the command must do what it did, so the leader withholds its answer, and proposes the claim again once it can be decided. Such heirs stay unready until one has its former name back or the upgrade is finished.

**Tests.** `test_two_heirs_on_one_machine_lose_nothing`, `HeirsOnOneMachineWaitForFormat12AndThenCountAsOne`. For the withheld answer, `test_before_an_upgrade_is_finished_such_heirs_wait`.
