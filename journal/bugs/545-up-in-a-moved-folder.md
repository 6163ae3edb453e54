# Bug 545: a refused `up` deletes the credentials of a moved cluster

**Found by** a check of the latest fixes.
In the renamed folder of a stopped cluster, `poolkv up` deleted the credentials, and then refused: m0 was in the way.

**Cause.** `clear_out` knew the disks only by their recorded paths, which no longer matched.

**Fix.** It refuses before it deletes anything, if a master's folder is there that it would not clear. It costs nothing.

The test is `test_a_refused_up_changes_nothing`.
