# Bug K3: stops evicted values for copies that were about to come back

**Found by** a review of the known issues.

**How it showed.** A rolling restart by SIGTERM evicted values once the pools were over 70% full. With disks, each stop moved all of an owner's pins, and each evicted a value from a full disk.
Eight owners that stopped in turn lost 3 to 4% of their unpinned values.

**The cause.** Leaders treated every drain as a farewell, and every copy as urgent. But most stops are restarts, and most copies are *spare*: a live owner has the value too.
The same mistake filled pools with pins, which is [bug 70](bug-70-pins-stay-heaped.md).

**The fix.** An owner says whether an operator has drained it. If not, it is *expected back*, while it stops and for 60 s more. `Repairer::terms_for` then says what a new copy may cost:

| The copy | May evict | May pin a pool beyond 80% |
|---|---|---|
| Is spare, and unpinned or on the stopping owner's disk | No | No |
| Is a spare pin, with no such disk | Yes | No |
| Is a last one, or its holder has crashed, is overdue or is being retired | Yes | Unless that drain cannot end |

The leader chooses by those terms, and the target checks them again, since the leader's figures are old. A shard that has nothing more to move tells the owner, which then need not wait out its `--drain-timeout`.

**Tests.** `DeparturesTest.*`, `test_a_rolling_restart_ends_and_evicts_nothing` at 85%, and `test_stops_in_turn.py`.

**The cost.** Format 12 has three more hints and `NoMoreMoves`, so stops evict as before until `upgrade finish`. In a full fleet, values that find no spare room have one live copy for up to a minute after a stop.
A crash in that minute loses the unpinned ones that the two owners shared: one owner's values over the number of the others, where the drain used to evict about half as many as that owner had, each time. Pins have a second copy meanwhile, in a pool or on the closed disk, unless the others are 80% pinned.

**What no fix can reach.** An owner that is retired, or stays away, takes its room along. Either values are evicted, or they stay short of copies.
And a pin's last live copy must move, even to a full disk, since a machine that goes for good sends the same signal. So owners with full disks that stop in turn still evict for those. Stopped together, they move none.

**Not chosen.** Leaving a pin on two closed disks: two machines that go for good would take it. A third, passing holder: the last owner of a shutdown would still have to write the pin, for the same reason.
