# Bug 97: one lost disk and one restart wait for an order

**Found by** the independent check, which holds the system to the saved promises.

**Open.** No answer is wrong, and no value is lost. It is the price of the fix of [bug 15](bug-15-empty-disk-gives-up.md), and breaks promises O8, G13 and K2.

**How it shows.** One of three masters loses its disk, and a second restarts before the successor has its votes. Every group stops until the operator gives the
`poolkv recover --without` that the status asks for. At 3b8f549 the empty disk stood in for that order.

**Why it stays.** Compare that with another run. The third master is cut off while the other two commit writes. Then one of them comes back from a backup, and the other with its volume not mounted.
Only one disk is bad, so nothing may be lost. But the running masters have the same disks and hear the same messages in both runs. To go on by themselves in the first is to lose those writes in the second, as 3b8f549 did.
The owners' word narrows this, and does not end it, since those that saw the writes may be unheard.

**The test.** `test_three_masters_resume_by_themselves_after_a_lost_disk_and_a_restart`, in test_lost_disk_and_restart.py, is expected to fail.
