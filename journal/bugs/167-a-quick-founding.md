# Bug 167: a new fleet answered while the old one's leases still ran

**Found by** `poolkv-sim --upgrade`, in one seed of 1,000. The upgrade played no part, and release 0.1 has the bug too.

**How it showed.** The masters were formatted anew, and had leaders half a second later. One owner had not heard of that, and still had its lease of one second.
Its worker hit an old value after another host had been told that the key had none. With 0.1's real programs, one master and a paused owner,
a get succeeded there after the new fleet had overwritten the key, in three runs of three.

**Cause.** A new leader outwaits the leases of the owners in its roster, and a new shard has none. A shard that 0.1 had reset waited a whole lease, but a founded one did not.

| Option | Fault |
|---|---|
| `--format` sleeps for a lease | `poolkv up` could pay that for each master, and the simulator would not run it. |
| Begin each shard's log with the reset's entry | That entry also tells of a reset, so it would need a second meaning. |
| Count a lease from the master's start | It saves the half second of the first election. But if masters are formatted in turn, the old fleet outlives the first new master's start. |
| **A leader takes a shard's first roster only a lease after its election** | A new fleet serves about a second later. |

**Fix.** The last. Without a roster neither the leader nor a voter answers any owner. The rule covers 0.1's resets too, so their own has gone.
`test_quick_founding.py` and `NewFleet.OutwaitsTheLeasesOfOneThatItReplaces` hold it.

**It had propped up a test.** With the fix, 500 seeds of `--backups` no longer catch the sabotage `suspect-disks`. Without it, 3 of the first 66 did, each by a stale read
half a second after a formatting: that is, by this bug. `cores_without_suspect-disks` catches the sabotage itself, and so does [a new scene](../recovery-tests.md#a-second-reading).
