# Bug 67: owners kept the backups' terms, and ignored the right disks

**Found by** a check of the operator's tools.

**How it showed.** After backups of every master had run, the right disks were put back. The status called every owner silent for ever, and nothing was
repaired. The keys of idle shards gave `Retry`.

**The cause.** A group that was idle had elected on the backups, and owners took those terms. The right disks elected in lower ones, which an owner takes for
those of a deposed leader. Nobody told the masters.

**The fix.** Owners tell the highest term that they have heard, from a leader or in a quorum read. A leader that is sure of its place and has a lower one steps
down and takes theirs. In a sound history that never happens, since no later leader is elected while one is sure. A term that is so far ahead that it could
pass for a reset's is ignored, so no owner can make a disk count as empty.

[Bug 66's fix](66-idle-groups-on-backups.md) alone would not do, since owners rightly follow backups that lack nothing. Nor can an owner simply go back to a lower
term: that terms only grow is what keeps a quorum read from believing the replicas that a reset has left behind.

**Tests.** `test_owners_follow_the_right_disks_after_the_backups_have_led_in_later_terms`, `BackupsTest.ALeaderGoesBeyondATermThatAnOwnerHasHeard`
and `poolkv-sim --backups`, with the sabotage switch `outbid-backups`.

**The cost.** The wire changed: a sighting has 8 bytes more. Each such group holds one more election.
