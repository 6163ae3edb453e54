# Bug 726: owners of two fleets shared their witness files

**Found by** a check of [bug 18's fix](18-old-backups.md#witness-records).

**How it showed.** Two fleets each had an owner on one host, named after it, with one folder for both. One overwrote the other's record, and a backup then elected itself.

**Cause.** The files had the owner's name, which is unique only in its fleet.

**Fix.** They are named after the socket's path, which is unique on the host. A lock would have refused what 0.2 allowed, and missed owners that run in turn.

**Test.** `test_another_fleets_owner_leaves_the_record_alone`.

**Cost.** An owner whose socket is moved has no record until it has joined again.
