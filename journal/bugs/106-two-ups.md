# Bug 106: two `poolkv up` in one folder spoiled each other

**Found by** a review of the operator's tools, and then shown on real processes.

**How it showed.** Of six pairs that were started together, one ended with both failed. In four more, the loser blamed a missing `cluster.json`, or a folder that
"`poolkv up` did not make".

**The cause.** Until its daemons ran, a cluster that was starting looked like one that had stopped. The other command deleted its disks, credentials and sockets.

**The fix.** `poolkv up` holds a lock on `up.lock` in its folder until the cluster runs, and another says so and touches nothing.

**The test.** `test_of_several_ups_in_one_folder_one_succeeds_and_the_others_say_why`.

**The cost.** One more file in the folder.
