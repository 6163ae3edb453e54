# Bug 65: a worker's reservation kept a stopping owner for ever

**Found by** a review of the fix of bug 64, when a test that reserved slots failed for a reason that it was not looking for.

**How it showed.** A worker had reserved a slot, and neither committed nor aborted it, as one that hangs or is paused does. Its owner was told to stop, and stayed
beyond its `--drain-timeout` for as long as the slot was open. It logged that one value had no other holder, and gave remedies that could not help. In Kubernetes
that holds an upgrade up for a year, or until a person sends the second signal.

**Cause.** Since [bug 2's fix](02-upgrade-loses-values.md), an owner stays while another's put is undecided on it. It took any pending copy whose writer was not
itself for such a put, and a reservation has no writer at all.

**Fix.** A copy that belongs to no write awaits no record. The slot ends with its owner, and its commit is refused, as after any restart.

**Tests.** `test_a_slot_that_is_never_committed_does_not_keep_its_owner` and `GracefulStops.AReservationThatIsNeverCommittedKeepsNoOwner`.

**Cost.** None. An open slot still has until the `--drain-timeout` to be committed.
