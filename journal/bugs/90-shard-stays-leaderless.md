# Bug 90: a former master advised an order that the tool refused

**Found by** the simulator, in one of 8,000 fresh seeds at 6f9748f.

**How it showed.** In seed 320007415 a shard had no leader 40 s after the healing. One of its three voters had lost its disk. A second was being replaced, restarted before that shard had moved,
and was forgotten by the root, since the simulated operator is hastier than the tool. That is [the wait for `poolkv recover`](15-empty-disk-gives-up.md), and the second one's log asked for it.
But it named the newcomer as gone too, and the tool refuses to give up a master that answers.

**The cause.** The advice names every master on the root's list that is unheard. This master had been dismissed from the root, and still had the list of a moment at which the newcomer had no disk.

**The fix.** A master with no replica of the root names only the voters that its groups wait for. The tool still asks after every master that could know better.

**The tests.** `MembersTest.AMasterThatTheRootHasDismissedGivesNoAdviceFromItsOldList`, and that seed in test_simulated_seeds.py. The fix costs nothing.
