# Bug 728: a power cut after a lone master got a second stopped the fleet

**Found by** a check of the operator's tools.

**How it showed.** Every node was back, but the new master's roll call waited for the owners, whose files still listed only the old one.

**Cause.** The owners had seen the change of members. The old master had it in its log, but not that it was committed. So they took its list for a backup's, and dropped it. An owner that has not registered takes no summons either.

**Fix.** While an owner lacks the root's leader, it dials the addresses of such a list as it does former ones, which can only bring news.

**Test.** `test_owners_find_a_new_master_in_a_roll_call`. **Cost.** None.
