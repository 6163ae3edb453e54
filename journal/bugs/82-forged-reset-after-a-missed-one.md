# Bug 82: a master that had missed a reset obeyed a forged one

**Found by** a check of the fixes of bugs 1 and 49.

**How it showed.** m1 was reset alone, and the owners followed it. Then m0 started on its old disk, cut off from the other masters only. It obeyed a forged reset, and every
value was lost, if m1 had stood still for six seconds, or if the fleet was healthy on disks that m0 did not know. `poolkv reset` refused both. An empty disk beside m0 obeyed too.

**Cause.** [Two rules](01-owner-joins-a-stray-fleet.md#a-reset-on-one-masters-word) were the tool's alone. An inquest minded only those running disks that its logs named as voters.
And any owner counted as a witness, even one whose own fleet had no master there to speak for it.

**Fix.**

- No group is lost while owners hear a disk that has not testified.
- An owner says when it is **orphaned**: it has chosen a fleet, and hears no master of it. A master that is not of that fleet then obeys no reset, and the tool names those owners.
- If their fleet is really gone, the operator restarts them. They then have no fleet, and no values that the reset would have left them. The operator's key cannot do that.

**Tests.** Three in `test_resets_of_one_master.py` whose names have `obeys_no_forgery`, and `test_a_master_that_has_missed_a_reset_takes_a_true_one_once_the_owners_have_restarted`.
`InquestTest` and `ForgedOrdersTest` catch the sabotage switches `hear-all-that-run` and `heed-orphans`, and `inquest.pml` has both rules.

**Cost.** A reset waits while a new voter cannot reach some master that owners hear, even one that votes in no lost group. To reset from a disk that has missed a reset takes a restart
of every owner that reaches it. A check-in and its answer have a byte more each.

**What was not chosen.** The tool also wants every owner heard or named. A master cannot, since a forger would name them all, and an owner that has burnt is never heard again.

**What failed.** At first only the master that was in the middle of a reset overlooked orphaned owners. In the simulator, the empty disks beside it then never obeyed
an interrupted reset. Now such a master says so, and an owner that hears one is not orphaned. A check then found that a master which had been formatted by mistake
said so too. It no longer does: `test_a_master_that_has_missed_a_reset_obeys_no_forgery_beside_one_formatted_by_mistake`.

## How it ended

These rules went with `reset`, [as in bug 49](49-forged-reset.md#how-it-ended). `test_a_master_that_has_missed_a_founding_cannot_empty_the_new_fleet` [replaced](../recovery-tests.md) their tests.
