# Bug 15: masters gave a voter up because an empty disk answered at its address

**Found by** the review of 3b8f549's masters.

**How it showed.** A master started once with its volume not mounted, while another had been restored from a backup and the
third had missed the last writes. The two elected a log without those writes, and the good disk was retired when it came back.

**The cause.** An empty disk at a voter's address was taken for the operator's word that the voter's own was gone.
Nothing that the masters know tells the two cases apart.

**The fix.** Only `poolkv recover --without` gives a voter up. An empty disk is still reason to say that a group is lost, since
that only stops it. The fields by which masters compared what they found at an address went. A replica whose floor is out of
reach, because the only log that had it is gone, now asks for the order too.

**Tests.** The first four in `tests/cluster/recovery/test_giving_masters_up.py`, `MembersTest` and `recover.pml`. The sabotage
switch is `await-order`.

**The cost.** The wire format changed. And a fleet now needs an operator where it went on by itself:

- Most of a group's masters restart, and one comes back on an empty or damaged disk. A power cut that ruins one disk is such a case.
- One of three masters loses its disk, and another restarts before the successor has taken its votes.
- A disk is put back into a lost group, and another stays lost.

One lost disk in a running fleet still heals by itself. The status and the logs give the command.

## How it ended

That cost was [bug 97](97-a-lost-disk-and-a-restart.md). With [the roll call](../roll-call.md#the-four-rules) an empty disk answers for its master again, and it is the owners that keep this bug away: the masters wait for most of them, and elect no log that lacks what one has seen.
The test is `test_an_empty_disk_at_a_masters_address_loses_nothing_beside_a_backup`, and `await-order` has gone.
