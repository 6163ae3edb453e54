# Bug K33: after a restart the status blamed a roll call, or sound owners

**Found by** [the closing check](../closing-check.md).

**How it showed.** While one master of five restarted, the status said that a roll call waited for every owner. While owners were upgraded, it said that two others could not exchange values.

**Causes.** A master that has just started does wait for a roll call, until a leader admits it, and the tool passed its word on. And when an owner goes, others get new neighbours to probe, which counted as unreachable until their first answer.

**Fix.** The tool tells of a roll call only if some group has no leader. A new neighbour has the usual three seconds, unless one of the two has just joined, so `poolkv wait` still proves a newcomer's port.

**Tests.** `RollCallsTest.ThereIsNoneWhileEveryGroupHasALeader` and `test_owners_that_become_neighbours_are_not_blamed_before_they_could_answer`.

**Cost.** A cut between two such neighbours shows 3 s later.

**Not changed.** Without `--fleet`, nothing tells the tool that the only master which it was given is [a stray one](01-owner-joins-a-stray-fleet.md) that hears nobody.
