# Bug 980: an owner that was cut off went on the receipt of a lost disk

**Found by** [a test of the rules of durability](../attacks-on-durability.md), before any release had [receipts](../stops.md#receipts).

**How it showed.** H shuts down, and B, which has no disk, gets receipts. B is cut off, H's disk is lost, and B is told to stop. It went after ten seconds, and 16 of 16 values were lost with one lost owner, while a third had room for them. 0.3 stayed, and lost none.

**The cause.** Any lack of a lease made a receipt count, so B took a fleet that was running for one that had shut down.

**The options.**

| | Outcome |
|---|---|
| State it as a trade | It is a loss within R-1, which 0.3 did not have. |
| Ask every owner whether it has masters, as 0.3 did | One host that has died unheard holds the stop up, which is [bug 684](684-a-bad-disk-keeps-its-host-on.md). |
| Count the masters that have stopped | With one of three long dead, the quorum ends before a majority has stopped. |
| Take a closed link for a stop | A firewall closes links too, and so does a master that no longer hears the owner. |
| **Ask whether the leases ended with a master's `Farewell`** | Chosen. It is one message, and one word in the kept pool for an heir. |

The simulator then showed a second way. When the cut healed, B's ten seconds were over, so it went on its receipt before a value could move. With a lease, a receipt now counts only once no machine takes copies, as a closed disk did in 0.3.

**The tests.** `test_one_that_is_only_cut_off_counts_on_no_closed_disk`, `Receipts.DoNotCountForAnOwnerThatIsOnlyCutOff`, and the simulator without `await-farewell`.

**The cost.** A master's stop takes 100 ms at least. If the quorum ends by a crash, B stays. No rule can help that: B sees the same as when it is cut off, and must stay then. 0.3 went if every other owner had answered.

**What is left.** Once B has gone, H's disk has the only copy, as in 0.3. B also goes if it is cut off within 4 s of one master's stop, or stays cut off while the masters come back.
