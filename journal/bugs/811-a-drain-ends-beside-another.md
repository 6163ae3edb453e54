# Bug 811: a drained owner left with last copies though the fleet ran on

**Found by** a check of the disk, in the fix of [bug 723](723-a-stuck-drain-holds-the-host.md).

**How it showed.** Both owners had an order to drain, and one was stopped. It left once its time was over, and `poolkv remove` lost 27 of 80 pins. It also left if the other was only rebooting.

**The cause.** It took the fleet for stopping once every other owner that takes copies had said so. That is also true if there is none.

**The first fix** asked that of every present owner that may hold copies, and that the masters had gone too. But they also seem gone to one owner that is cut off. Beside a reboot it left again, and the same 27 pins were lost.

**The fix.** The fix of bug 723 is undone: a stop never gives an ordered drain up.

**Why `poolkv remove` let it happen.** It is the way to give up on a dead owner, so it asks nothing, and only `poolkv events` tells of the losses. To refuse would break scripts that fence an owner. The manual said to remove an owner after its drain and its stop, and now says that the drain must have succeeded, and what is lost otherwise.

**Since then** the root [refuses such a removal](../last-copies.md), and the owner may go. The two tests expect that refusal.

**The tests.** `test_a_retired_owner_takes_no_last_copy_along`, `test_nor_does_it_if_it_is_cut_off_beside_a_reboot`, and `AnOrderedDrainOutlastsACutBesideAReboot`.

**The cost.** Bug 723 is open again.
