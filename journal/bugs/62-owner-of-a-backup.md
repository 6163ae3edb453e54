# Bug 62: an owner that has joined a backup stops the good masters

**Found by** a review of the fix of bug 18.

**How it showed.** A restored backup ran where no witness reached it, a new owner joined it, and it was given another master. When the good
disks returned, that owner spoke against them, and every group stopped. The status did not say which owner it was.

**The cause.** Masters heed every owner of their fleet, and this one was a witness of the false history.

**What is fixed.** `poolkv status` names the owners that have seen what a master lacks, for the groups that it leads or that have stopped.
To stop them is enough, and costs none of the true history's values:
`test_the_status_names_an_owner_that_has_joined_a_backup_and_to_stop_it_is_enough`.

**Why the stop stayed.** The two histories are mirror images. Each has a change that the other lacks, and owners that vouch for it. We looked
at ignoring an owner that the root does not list, one that is outvoted, and one that is younger than the leader. Each rule lets the false
history ignore a true witness in the mirrored case, and go on with wrong answers. Only the operator knows which disk was restored.

## How it ended

With [the roll call](../roll-call.md#the-four-rules) that backup elects nobody, so no owner joins it and nothing is saved there: `test_an_owner_that_has_called_on_a_backup_does_not_stop_the_good_masters`.
Two histories now take [a backup whose witnesses are all gone](../roll-call.md#a-backup-whose-witnesses-are-all-gone), or a mistaken `recover`. The stop is then right, for the reason above.
