# Splitting Node and Leader

**The problem.** `Leader` had five jobs, four functions that chose a successor, and 20 fields for a follower. Half of `Node` was recovery, and so were 13 of the calls in `Groups`.

| Was in | Now |
|---|---|
| `Leader` | The lease and the followers stay. `choose_transfer` is one function without state. `MemberChanges` moves the group. A follower has a `Candidacy`, an `Admission` and a `CatchUp`. |
| `Node` | Frames and ticks stay. `ReplicaSet` loads, opens and dismisses replicas. `NodeRecovery` and `Retirement` have runs, witnesses and retired disks. |
| `Groups` | Those 13 calls are `Recovery`. |

We thought of a map of followers for each job. But all must forget a restarted follower at once, which one map cannot get wrong.

**No decision changed**, as far as the simulator shows: its whole story was the same before and after, for 100 plain seeds and 100 with backups.

`Replica` still has its own part of recovery, since that decides which messages raft may see.
