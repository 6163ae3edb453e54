# Bug 721: `in_one_zone` was zero while every value lay in one zone

**Found by** a check of the operator's tools. A script added a zone, waited for zero as the manual says, and took the old zone down. All 200,000 values were lost.

**The cause.** The figure was that of a leader's last lap over its records. A new leader had made none, and none is made while there is only one zone. So it read zero for a whole lap.

**The fix.** It is now an upper bound. All of a shard's values count until a lap has seen them under the present zones, and a record that changes counts at once. An heir in another zone starts the count anew. Other changes of the roster do not, so a restart raises no warning.

**The cost.** After a change of leader, a fleet with zones shows the warning for one lap.

**The tests.** test_uncounted_zones.py and `ValuesThatNoLapHasCountedDoNotPassForSpread`.
