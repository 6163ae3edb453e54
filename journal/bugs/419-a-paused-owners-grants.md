# Bug 419: a paused owner's pins passed the quota

**Found by** a check of the masters.

**The cause.** The root forgot a silent owner's grants after 8 s, and a new leader after 0.4 s. The owner used them for ever.

**The fix.** A grant is a lease of 3 s. An owner that has yet to send its pin asks again, and one that must send it again sends an abort first. Only a leader that is sure of its place grants.
A new one waits until it has heard every owner, or for 8 s.

**Not chosen.** An epoch of grants in every roster and every count of usage. It needs no clock, but a commit in every shard whenever an owner falls silent.

**The cost.** While an owner is away, pins under a quota wait for 8 s after each change of the root's leader.

**The tests.** `test_a_paused_owner_does_not_use_room_that_has_gone_to_another`, and `ANewLeaderWaitsOutTheGrantsOfAnOwnerThatItHasNotHeard`.
