# Bug 97: one lost disk and one restart wait for an order

**Found by** the independent check, which holds the system to the saved promises.

No answer was wrong, and no value was lost. It was the price of the fix of [bug 15](15-empty-disk-gives-up.md), and broke promises O8, G13 and K2.

**How it showed.** One of three masters loses its disk, and a second restarts before the successor has its votes. Every group stops until the operator gives the
`poolkv recover --without` that the status asks for. At 3b8f549 the empty disk stood in for that order.

**Why it stayed.** Compare that with another run. The third master is cut off while the other two commit writes. Then one of them comes back from a backup, and the other with its volume not mounted.
Only one disk is bad, so nothing may be lost. But the running masters have the same disks and hear the same messages in both runs. To go on by themselves in the first is to lose those writes in the second, as 3b8f549 did.
The owners' word narrows this, and does not end it, since those that saw the writes may be unheard.

**The test.** `test_three_masters_resume_by_themselves_after_a_lost_disk_and_a_restart`, in test_lost_disk_and_restart.py.

## How it ended

It stopped the fleet in 11 of 18 random storms. With [the roll call](../roll-call.md#the-four-rules) the owners cannot go unheard, so the empty disk may answer for its master again, and the test passes.
An unmounted disk now counts as its master's failure, so the other run has two bad disks. Even then nothing is lost while half of the owners remember. The fault tests no longer give the order by themselves, which had hidden this stall.
