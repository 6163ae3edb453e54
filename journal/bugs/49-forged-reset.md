# Bug 49: a forged reset crashes masters, or empties a healthy fleet

**Found by** the review of 3b8f549's security.

**How it showed.** A `Reset` with absurd settings and voters was obeyed, and then crashed the root's leader at every restart. A sound one
emptied a fleet that had lost nothing. `poolkv reset` sends neither, but anybody with the operator's key could.

**Cause.** Only the tool checked whether a group is lost, and masters checked little of an order's form.

**Fix.** `membership/order_checks` checks every order before it can reach a log: names, addresses, settings, voters and numbers. And a master that is told to
reset a group first holds an inquest: it asks the masters that it is linked to for their logs, and takes the same census as the tool. After that the order is
treated as before, so to `spec/reset.pml` the inquest is only a delay.

**Tests.** `tests/regressions/test_forged_orders.py`, and `NoMasterObeysWhileTheOthersShowThatTheGroupIsNotLost`.

**Cost.** A reset takes one more round trip, or up to 5 s if a master hangs with its link up. Masters have two more messages.

**A master that is cut off.** It heard no other master, found the group lost, and obeyed, and the owners followed it. Now a disk that an owner hears does not count as gone in the inquest, and a
master that no owner reaches obeys no reset. Nothing in an order waives either rule, and the operator's key cannot pass for an owner's. The tests are
`test_a_forged_reset_of_a_master_that_is_cut_off_does_not_empty_the_fleet` and the simulator, whose switch is `ask-owners`. A reset now needs one owner that runs.

**What remained.** A master that is cut off together with an owner, and from all others, cannot tell a forgery from the true order after the loss of all other hosts, and
[obeys](01-owner-joins-a-stray-fleet.md#a-reset-on-one-masters-word). `test_resets_of_one_master.py` showed that. The same key could end every value with `poolkv remove`.
So does a master whose fellows are all down or stand still for some seconds, and each had such a test too. One that has missed a reset was [bug 82](82-forged-reset-after-a-missed-one.md).
A forged `recover` was [bug 93](93-forged-recover.md).

**Why no wait mends it.** A master could ask that the others have been silent for some minutes. But hosts that are down look the same as hosts that are lost, for however long, and a forger can repeat the order until an outage lasts.
Such a rule would spare short restarts, and keep every fleet that has truly lost its disks down for that long. We did not build it. Only a proof that the operator's key cannot give, such as a step on the master's own host, would tell the two apart.

The simulator forges such an order only where it must be ignored. In seed 400203719 it went by an owner's word that it heard two masters which had just died, and the owner had taken that back when the order arrived.
That is the case above, and it lost the values. In seed 400724585 no owner had reached a master that had just restarted, and one did before the order. The simulator now forges it only while every master runs.

## How it ended

With that step on the master's own host. [The network carries no order that the root's log does not commit](../roll-call.md#the-four-rules), so `reset` and the inquest have gone, and a lost fleet is formatted anew.
A master logs and drops a reset from release 0.1's tool: `test_no_order_to_a_lone_master_empties_the_fleet`, which [replaced](../recovery-tests.md) the tests above. Single shards can no longer be emptied.
