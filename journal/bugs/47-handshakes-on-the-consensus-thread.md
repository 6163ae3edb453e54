# Bug 47: a stranger with half a core all but stopped puts

**Found by** the review of 3b8f549's security.

**How it showed.** A process without credentials kept 480 connections open to each master, and showed 16 KB of its own certificates on each.

**The cause.** Each such handshake costs a master about 10 ms, and all ran on the consensus thread. Heartbeats waited behind them until leases had run out.

**The fix.** A thread of its own, the reception, accepts links and shakes hands. A peer moves to the consensus thread or a link thread only once it has proved its role.
Links now get their ids from one count for the whole process, since they come from two places.

**The test.** `test_a_strangers_handshakes_stay_off_the_consensus_thread`, in tests/cluster/security/test_strangers.py. It compares the threads' CPU time, and
so does not depend on the machine's speed. It fails at 3b8f549.

**The cost.** One more thread. A flood can still use up to a core of a master, and delay new links while it lasts.

**Owners** were left as they are. The same flood at their data ports left 893 puts in 20 s, against 896 without it, and made two gets of 148 answer `Retry`.
