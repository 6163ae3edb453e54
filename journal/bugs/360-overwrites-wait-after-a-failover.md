# Bug 360: overwrites waited twice as long after a failover

**Found by** a review of the tests that had changed, and then by timing a failover on real processes. No release has it.

**Cause.** Workers keep the last leader's lease until their copies have new grants, and the new leader settles nothing meanwhile. That was meant for handovers.
But an owner took every new term for one unless the old link had closed, and no link closes when a machine stops or is cut off.

| The longest gap between acknowledged overwrites, in ms | At 1247d19c | With the bug | Fixed |
|---|---|---|---|
| One master led all 48 shards | 424 to 572 | 864 to 919 | 425 to 458 |
| It led a third of them | 420 to 435 | 606 to 673 | 419 to 471 |

Each has three or four runs, on a shared machine, with 150 values and a leader that was paused or cut off from the other masters.

| Option | Fault |
|---|---|
| Go by the age of the lease, as at first | A loaded owner's lease is old at a handover too, and a leader that is cut off still renews. |
| A write that waits hurries the owners | Under load one always waits, so no handover would keep its hits. |
| **The new leader says whether it was elected** | One more field. |

**Fix.** The last, which alone was built. After a failover the earlier lease lasts only until the first renewal. `LeaseHandoverTest.NoLeaseIsKeptAfterAnElection` holds it.
