# K27: a master that lies could crash another

**Found by** a review of the roles. The fuzzer of Raft's frames stopped at their validation for that reason.

**How it showed.** With the `master` key, one message was enough: a heartbeat that commits beyond the log, changes that
remove every voter, a snapshot without voters, an entry that does not decode, or a shard map with an empty group. A
committed entry of that kind ended the master again at each start.

**The cause.** etcd's raft and our state machines take such things for broken invariants, and stop. Only the form of an
append was checked before them.

**The fix.** Each message is checked before it is used, and a bad one closes its link.

| Where | What |
|---|---|
| `consensus/frame_checks.h` | Sender, receiver and group; terms and indexes that would wrap round; raft's own ids; lists of voters; a snapshot's header |
| `Replica::can_step` | A heartbeat's commit, and each change of members where it would lie in the log |
| `master/core/entry_checks.h` | Entries decode. Settings, masters, shard maps and namespaces can be indexed. |

The fuzzers then found two more. Raft read a handover's mark on a heartbeat's reply as an index, and a roster that was
out of order was searched beyond its entries.

A check must pass whatever an honest master sends, also from a backup or an empty disk. So it refuses only what would
have stopped the receiver. An acknowledgement beyond the leader's log is let through, since a learner can honestly send
one to a leader on a backup, and raft survives it. Release 0.1's resets were read for the oldest entries that a log can
have. The simulator and the chaos tests fail at any frame that is refused.

To catch raft's panics in the binding was considered, and not built. A bad change of members would be in the log by
then, and a truly broken invariant would pass unnoticed.

**What stays.** A lie that is well formed is believed. It can change what is committed, stop a group, or make a master
exit as retired or superseded, since an honest master says the very same. Raft does not tolerate liars.

**The cost.** A follower's consensus thread decodes each entry once more. That was not timed.

**The tests.** `LiesTest.*`, `EntryChecks.*`, and `tests/fuzz/raft_frame.cc`, which now lies to three real masters.
