# Bug 18: a backup from before a change of members elected the former members

**Found by** the review of 3b8f549's masters.

**How it showed.** After a power cut one master of three came back on an old backup, alone or with former hosts. Gets gave not-found for
8 to 96 of 96 pinned values. The backup of a lone master told the two good disks that they were no members, and they deleted their replicas.

**The cause.** A restarted master asks all the voters that its log knows. If those are all as old, they agree. Terms and indexes do not
give the false history away, since it soon has the same ones or higher.

**The fix.** Each change of members and each reset leaves a stamp, and owners and masters refuse a history that lacks one which they have seen.
[consensus.md](../../spec/recovery.md#backups-from-before-a-change-of-members) has the rules. Refusing was not enough by itself. The false
history has entries under the true one's ids, so the backup's log is replaced by a snapshot, and its records on disk are told apart by a *branch*. And
its floor is false, so it could have helped a good but lagging disk to an election.

**Tests.** `tests/cluster/recovery/test_old_backups.py`, whose six cases all gave not-found before the fix, `BackupsTest`, `WitnessTest`, `OwnersWitnessTest`
and `witness.pml`. The sabotage switches are `owners-witness`, `masters-witness`, `replace-false-log` and `drop-false-floor`.
`poolkv-sim --backups` lets backups elect the former members, of a fleet that has grown from one master to three, or from three to seven.

**The cost.** The wire and disk formats changed. Each beat comes with 16 bytes for each change of members since the last reset, and a quorum lookup has 16 bytes more. A master that has missed
a change of members now always takes a snapshot, and a new leader that needs its vote for a commit waits for that. The operator is needed in two new cases, both
of which were silent losses: to wipe a backup that changed its own members before any witness reached it, and to reset a group whose disks all lack a stamp.

**A dead end, found in review.** A shard had left its only voter and come back, and that voter was then restored. The former member's farewell had the
stamp, so the census did not count the group as lost, though nobody could lead it. It now does when every voter lacks a stamp.
`BackupsTest.AGroupIsLostIfOnlyAFormerMemberKnowsOfTheChange` failed before. A master that had kept old answers could then take a sound group for lost
until its next round, so that verdict now takes two rounds (`RejoinTest`). The same review found bugs [60](60-every-voter-restored.md),
[61](61-false-root.md) and [62](62-owner-of-a-backup.md).

**A lineage that forgot.** At first it kept only 32 stamps, and passed for having any that was older. A backup that made more changes of its own, before any witness reached it,
then outranked the good disks, and gave not-found for 96 of 96 pinned values. It now keeps them all. A filter of a fixed size for the older ones would only have
moved the line. A replacement of a master leaves four stamps, so after a hundred a beat has up to 6 KiB more; that was reckoned, and not measured.
`test_a_backup_that_has_changed_its_members_many_times_still_stops_for_a_witness` and `AHistoryHasItsOwnChangeIdsAndNoOthersHoweverManyChangesFollow` failed before.
The reverse, a backup from more than 32 changes ago, did no harm, and has a test too.

**What was left, and why we thought that nothing could mend it.** An owner that has started since the change, and has heard no good leader, takes the backup's answers
until a witness reaches that backup. Compare two runs. In one, a fleet's only master loses power just after its backup, and comes back to find its owners
gone and a new one calling. In the other, the fleet has grown since the backup, the backup is restored, and all other masters and all earlier owners are out of
reach. The disk, the settings and every message that the master and the new owner get are the same, so they must act alike. In the first run
they have to serve, or no power cut would ever heal without an operator. A longer wait only moves the line, since a witness may be silent for longer. The same holds with three former hosts in the place of
one.

## How it ended

That argument had a wrong step. After a power cut the owners come back under their old names, so a master need not serve on a stranger's call alone. With [the roll call](../roll-call.md#the-four-rules) it waits for most of those names, and the backup never elects.
`test_a_new_owner_takes_no_answer_from_a_backup_that_no_witness_reaches` asserts that. No snapshot replaces what a backup has applied any more.

The argument does hold if most of the backup's owners have restarted and all who know better are unheard. That is now [an assumption](../roll-call.md#a-backup-whose-witnesses-are-all-gone), and test_forks.py shows what follows when it fails.

## Reopened

The assumption was wider than the proof. Command lines are on no disk, so they do not go back in time with one. A master now waits for every name that it lists and its disk does not know,
and a new owner abstains while half of the masters that it lists are silent and unknown to the one that asks. `test_the_founders_old_disk_begins_no_history` has both.

**What failed.** At first an owner counted only once it had chosen a fleet. The simulator stalled in one seed of twenty, with masters that had yet to learn their fleet's id.

That left one case. If the master and the owners all listed only the old members, and those owners had neither a disk nor a kept pool, the backup elected.

## Witness records

Every owner now keeps its fleet's id and its observed commits in two small files, which only `--fresh` empties. The package and the chart put them in `/var/lib/poolkv-owner`.
They are written within 100 ms of a change, and synced at once after a quiet second, or else each second. No call waits for that.

| Option | |
|---|---|
| Resume the recorded fleet, as an heir does | Every owner that had been down through a new founding would wait 3 s and start again, and might join a stray master. |
| Speak only once a fleet is chosen | The roll call has counted the owner by then. |
| Record the masters' addresses too | An owner that is pointed at another fleet would go on dialling its old one. |
| Sync before every answer | That puts the system's disk into the path of each put and delete. |
| **Choose as before, but testify to any master that names the recorded fleet** | Chosen. The owner abstains on a link until its first answer. |

**Tests.** The third case of `test_the_founders_old_disk_begins_no_history`, whose owners no longer start with `--fresh`;
`test_owners_that_come_back_empty_object_to_a_backup_until_they_start_fresh`; `WitnessFilesTest`; and `--backups` without `keep-witness-record`.

**The cost.** A thread, and up to ten writes and one sync a second, of some 70 bytes for each shard. A plain restart no longer withdraws an owner's word, as it never did with a keeper or a disk.
So an owner of a false history, or one that was off for 8,192 of a group's leaders, stops that group until it is stopped or starts with `--fresh`. The status names it.

## The records' own gaps

Readers of that fix listed six. `test_witness_records.py` has a test of each.

| Gap | Fix |
|---|---|
| A power cut took the last second of a record, and `reclaim-disks` could then bring back a value that was deleted in it (K17). | An owner acknowledges a delete, a clear, or a put that is not `if_absent` only once its record is synced. |
| A stop wrote its last record, but synced it only if a second had passed. Nobody synced the folder. | Both are synced. |
| With the socket in `/run` and no `--state-dir`, a boot took the record. | If the socket's folder is in memory, the default is one in `/var/tmp`, where any user can write. |
| A hung folder blocked the start. | Only the writer's thread touches it. After 3 s the owner goes on, and abstains from roll calls until it has read the record, unless it has a kept pool or has heard a leader. |
| A folder that could not be written only drew a warning, and its record was not read. | It is refused if it has no record, which is a mistake in the settings. Otherwise the record is read. |
| The chart could not give `--fresh` to one start. | A file `SOCKET.fresh` does so, and that start removes it. A value in the chart would have restarted every owner. |

We had turned down a sync before every answer. But a save needs none, and that is what engines do. The other choice was for a holder to sync before it confirms a revocation.
That misses a holder which is off, and revocations name no commit.

**The cost.** Those writes wait for one more sync, which all of a host's share: never beyond their deadline or 500 ms, and not at all while a sync takes over 250 ms.
No put may wait for the disk tier, so none waits if the record is on that volume.

## What release 0.3 left open

The slow folder and the pins [are fixed now](../witnessed-writes.md), and the rest is a stated limit.

A backup elected if no owner that is heard has a record of anything later:

- The records were emptied, by `--fresh` or with the host, or put back too. Or their owners have been off since the backup, and those that know better are out of reach.
- The power failed, and all writes since the backup fell into its last second, and nobody who is heard had synced them. They were then saves, or such puts, or the tool's `namespace clear`, or their owner's folder was slow or failing, or their deadline came first.

**In the first case every fix costs the healing of a power cut.** [The two runs](../roll-call.md#a-backup-whose-witnesses-are-all-gone) are alike in every disk and message, and in one of them the masters must serve.

| What might tell them apart | Why it does not |
|---|---|
| Count no owner that lacks a record | Each power cut of stateless hosts would need a person, who could tell no better. Records that were put back, or whose owners were off, still pass. |
| The age of the disk's last entry | A power cut can last as long as a backup is old. |
| The files' inodes or times of birth | A volume's snapshot keeps them, and an honest move to another drive changes them. |
| Wait for every listed owner | Those that know better may have joined since the backup. |
| A counter outside the fleet | That is one more witness, which can be lost or restored like the others. |

**The second is a trade, and not a proof.** We know of two fixes, and built neither.

| Fix | Price |
|---|---|
| Every write waits for the record's sync, however long | Each save waits for a sync of the system's disk, and a hung one stops its host's writes. |
| An owner syncs "I may have seen more" before it writes, and abstains if it boots with that | Each power cut under load needs a person, who could tell no better. |
