# Bug K53: the status called groups lost that were not

**Found by** CI, on an overloaded machine.

**How it showed.** While one master was being replaced and another's disk was wiped, the status offered to format anew. The fleet then healed.

**The cause.** The tool asks a name only at its new address. It took the former host, which still voted, for gone.

**The fix.** Masters say which disks they are linked to, and whether their own census has found a loss. The tool no longer guesses against them.

**The test.** `test_a_former_host_that_still_votes_is_not_taken_for_a_lost_disk` holds that moment open by pausing the owners.
