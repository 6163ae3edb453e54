# Bug 49: a forged reset crashes masters, or empties a healthy fleet

**How it showed.** A `Reset` with absurd settings and voters was obeyed, and then crashed the root's leader at every restart. A sound one
emptied a fleet that had lost nothing. `poolkv reset` sends neither, but anybody with the operator's key could.

**Cause.** Only the tool checked whether a group is lost, and masters checked little of an order's form.

**Fix.** `membership/order_checks` checks every order before it can reach a log: names, addresses, settings, voters and numbers. And a master that is told to
reset a group first holds an inquest: it asks the masters that it is linked to for their logs, and takes the same census as the tool. After that the order is
treated as before, so to `spec/reset.pml` the inquest is only a delay.

**Tests.** `tests/regressions/test_forged_orders.py`, and `NoMasterObeysWhileTheOthersShowThatTheGroupIsNotLost`.

**Cost.** A reset takes one more round trip, or up to 5 s if a master hangs with its link up. Masters have two more messages.

**What remains.** A master that is cut off from all the others cannot tell that from `reset --without`, which is the operator's word, and obeys.
A forged order that is ignored leaves no line in the log.
The owners follow such a master, so a fleet that runs on is emptied. `test_resets_of_one_master.py` shows that, and is expected to fail.
