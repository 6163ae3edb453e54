# Bug 720: `--fresh` by hand left the unit's witness record

**Found by** a check of [bug 18's fix](18-old-backups.md#witness-records), which caused it.

**How it showed.** An operator accepted restored masters, and ran each owner once from a shell with `--fresh`. At the unit's next start an owner objected again, and every group stopped.

**Cause.** Only systemd sets `$STATE_DIRECTORY`, so that run emptied other files.

**Fix.** A run that is given a folder leaves a link to it beside its socket, and one that is given none follows that. If a boot has taken the link, it uses `/var/lib/poolkv-owner` where that is its user's.
The manual now gives a way that needs no run by hand: a file `SOCKET.fresh`.

**Still open.** Release 0.2 knows no record, so its `--fresh` leaves one too. With no disk and no keeper it leaves no trace either, and the next run cannot tell it from a plain start of 0.2, after which the record must stand.
The status names the owner, and one more `--fresh` ends it.

**Test.** `test_a_fresh_start_ends_the_units_witness_record`, whose case of 0.2 is expected to fail. **Cost.** None.

**Closed in 0.4,** which [refuses programs before 0.3](../old-programs.md). `test_older_clients.py` and `test_stored_data.py` show that.
