# Writes that wait for their witness

**The problem.** Only an owner's witness record tells masters on a backup from masters that lost their power
([bug 18](bugs/18-old-backups.md)). In release 0.3 a delete or plain put waited for that record's sync, but for 500 ms
at most, and not at all while a sync took over 250 ms. Then it was acknowledged all the same. With the folder hung, a
test deleted a key, crashed the owners and restored the master, and the backup elected itself in every run.

**The rule.** Such a write is acknowledged only once the record is durable. At its deadline it is `OutcomeUnknown`. Both
timers went, and with them the flag for a slow folder.

## Which writes wait

| Option | |
|---|---|
| Those that have ended a value, by a flag in `Decided` | Built first, so that a put of a new key never waited. A review found two holes. The repetition of an unknown delete ends nothing, and would be acknowledged with no witness of the first. So would a put after an eviction, whose older value the backup still has. A shard cannot tell a new key from those. |
| Every write | Each batch of saves would cost a sync of the system's disk, and a hung one would stop every engine's saves. |
| **Deletes, clears and plain puts, as in 0.3, and pins** | Chosen. With a sound folder each waits for the one sync that it did before, which a host's writes share. A pinned save is new among them, since it cannot be computed again. |

So a plain put of a new key is unknown too while the folder hangs, though it takes effect. Saves and reads go on.

## A record on the disk tier's volume

The first design had overwrites wait there too, and told operators to use another volume. That was rejected: one hung
drive would stop overwrites, against the promise that no put waits for a disk, only to protect backups that the manual
forbids. So no put waits there, as in 0.3, and deletes and clears do.

## What else had to change

Three gaps did no harm while the wait always ended in success. They were found by reading.

- A cancelled call was forgotten, so the core's answer passed as an acknowledgement. It is now unknown at once.
- After a failed sync nothing ended the wait, though the next periodic sync succeeded. Any later sync now does.
- Files that could only be opened for reading stayed so until a restart. They are opened again after a failed write.

## Two limits

Both need a master restored from a backup, and both are trades.

**A backup whose owners remember nothing serves.** Stop the owners, back up the masters, and go on with new owners. Then
restore, cut the new owners off, and start the old. Every disk and message equals those after a power cut, which must
heal by itself. To distrust blank owners cures nothing, since these have records, from before the backup. Only an order
after every roll call would. Once a witness is heard, it takes no answer from the backup, and the status names it.
`test_a_backup_whose_owners_remember_nothing_serves_until_a_witness_is_heard` shows both.

**A power cut takes the latest saves from the record,** about a second's if the folder is sound. A backup from within that
time then serves, and those keys are not found, as after an eviction. To close it costs every batch of saves a sync.
`test_a_save_that_a_power_cut_takes_from_the_record_is_not_found_on_a_backup` shows it. Puts whose record is on the disk's
volume are in the same position, and there an older value can come back.

**Tests.** `test_lagging_records.py`, `test_witness_records.py`, and `AcknowledgementsTest`, which catches `await-witness`.
