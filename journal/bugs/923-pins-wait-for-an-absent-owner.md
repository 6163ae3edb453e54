# Bug 923: a rolling restart stopped pins under a quota for 8 s

**Found by** a test under load.

**How it showed.** While any owner was away, each change of the root's leader held up every pin under a quota for 8 s. Default timeouts were refused.

**The cause.** Grants of room live with the leader alone. So its successor had to hear every owner, or [wait out](419-a-paused-owners-grants.md) whatever the absent ones might hold.

**The fix.** The root's log lists the owners that may hold grants, and a leader grants only to those. Its successor waits only for them. An owner is listed
when it claims room, and dropped a second after its last claim, or 8 s after it was last heard. The slowest pin in such a restart now took 0.9 s.

**The cost.** An owner's first pin after a pause waits for a commit of the root and one repeat of its claim, about 25 ms. An owner that goes away amid its
pins, within 8 s of a change of leader, is still waited out.

**Not chosen.** To skip owners that the root calls silent, which says nothing of when they were last granted room, and misses one that leaves just after the change.

**The tests.** `test_a_new_leader_waits_for_no_owner_that_had_no_grant`; `QuotaKeeper.GrantsOnly*`, which catches `grant-only-to-listed`.
