# Bug 672: a leader that one owner could not reach stayed while another owner kept restarting

**Found by** a check of the fix of [bug K23](K23-lasting-faults.md).

**How it showed.** One owner of six was cut off from the leader, and another restarted every few seconds. The first one's puts failed throughout.

**Cause.** The leader had to reach fewer owners than its peers for 25 s without a break. Their counts are a beat older than its own, so each new link made a break.

**Fix.** The time now adds up, and a break takes away only three times its own length.

**Test.** `NodeTest.ItDoesSoThoughAnotherCallerComesAndGoes`.

**Cost.** After such a cut has healed, that master may wait up to 9 s longer for its groups.
