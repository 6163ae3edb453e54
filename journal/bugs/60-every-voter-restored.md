# Bug 60: backups of all of a group's voters took it back in time

**Found by** a review of the fix of bug 18.

**How it showed.** A fleet's only master, or all three, came back on backups, with no change of members in between. Gets gave not-found
for pinned values, although the owners had seen them saved. The guarantees said that nothing could tell.

**The cause.** The owners were witnesses only of [changes of members](18-old-backups.md).

**The fix.** They now also remember the latest entry that they have seen committed, and a log that lacks it does not lead.
[consensus.md](../../spec/recovery.md#backups-of-every-voter) has the rules. A term and an index would not do. A backup of a stopped master
begins its next term at the same index as the true history did, and its log may outgrow the true one while the owners are unheard.

**What the simulator found in the first version.** An owner's word that came during a campaign stopped the new leader only at its next tick,
and in 1 seed of 500 that leader acknowledged a put meanwhile. It now never starts to serve.

**What a review found.** The fix stopped the backups, but did not keep their logs apart from a good one. When one good disk was put back and elected, it took the others'
false entries for its own, since no stamp told them apart. On real processes the fleet then never answered again. A log that had been continued with true entries
would also have had every later reign, and so passed for sound. Now each reign's checksum covers the one before. And a leader checks what each
follower says it has applied: one that it refutes gets a snapshot, but only once an owner has seen what that follower lacks, so that a false leader overwrites no good disk.
`test_one_good_disk_among_backups_that_have_gone_on_replaces_their_state` failed before. The unit tests are `OneGoodDiskThatIsPutBack…`, `AGoodDiskIsNotOverwritten…` and two of
`CommitHistoryTest`, and the switch is `refute-false-past`. Each beat has 57 bytes more. If the false log has the later term, the group stays stopped until [most good disks are back](84-one-backup-stops-the-rest.md).

**Tests.** `test_backups_of_every_master_stop_until_the_good_disks_are_back`, `test_the_backup_of_the_only_master_can_be_reset`,
`CommitHistoryTest`, and `poolkv-sim --backups`, with the sabotage switch `witness-commits`.

**The cost.** The wire and the snapshots' header changed. Each `Decided`, `Renewed` and `FleetUpdate` has 32 bytes more, and an owner tells
every master 64 bytes for each group after each change of leader. Such a fleet now stops until the right disks are back, or until `poolkv reset`.
A group that had committed nothing since the backup went on meanwhile, which was bugs [66](66-idle-groups-on-backups.md) and [67](67-terms-of-backups.md).

**What is left** is that of bug 18. An owner that has seen nothing since the backup believes it until a witness is heard. So does every
owner, if the backup changes its members first, or begins its term with the very same entry and then outgrows what they saw. That it could also outlast their memory was [bug 95](95-forgotten-reigns.md).
