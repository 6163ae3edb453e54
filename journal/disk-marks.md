# Where a disk's marks go

**The problem.** An heir tells its disk from a snapshot by the *mark*: the count of the latest sync that covered a write
([bug 682](bugs/682-a-snapshot-passes-for-the-disk.md)). Release 0.3 committed marks only in the root. But shards take
puts without a root, for as long as it is away. With three of seven masters down, a test pinned values, waited for their
syncs, crashed the owners and started them on snapshots. The heirs gave the pins up, though the real disks had them.

## Who commits a mark

The costs are reckoned, for 600 owners that all write, against 600,000 commands a second for their puts.

| Option | Commands a second | |
|---|---|---|
| Every shard, with each renewal | 600 for each shard | An heir would still have to hear them all, since any may have been the only one left. |
| The root and one shard, always | 1,200 | It is the simplest, but a put would cost more commands than before. |
| The root, and a shard if it does not confirm | 600 to 1,200 | The root answers a heartbeat only once a second at that size, so the wait is long or mostly in vain. When the root fails, all owners change their path at once. |
| **One shard, and the root if none takes it** | 600 | Chosen. |

An owner's first choice goes by its number, and it turns to the next shard after 200 ms without an answer. So it never
sends more than five a second, and a failed shard's owners move to its neighbour. A shard keeps one mark for each member.
A mark no longer waits for a heartbeat and the root's tick, which took up to 700 ms.

The root's command had to stay, since format 12 has no other. It also takes the mark of a closing sync, which comes after
the owner has left its shards, and each run's first, by which masters know that an owner uses a disk.

## An heir that has not heard every shard

A mark may be on any one group, so the heir needs them all. Each shard tells it as an epoch begins.

| Until then, the disk | |
|---|---|
| Is left alone | One shard without a quorum would keep every restarted owner from writing its pins, and from stopping. |
| Is a stand-in | Its label then names no writer. After a second crash the right disk would never end the wait, and a value that is truly gone would be awaited for ever. |
| Is simply used and signed | Its syncs go on, so after a restart a snapshot would have passed the mark. |
| **Is used and signed, and its label keeps the marks at which earlier runs left it** | Chosen. The heir only may not finish. A mark that those do not cover makes the disk a stand-in, however late it comes. |

The label has that list only while it is needed, and only from format 13 on, so a rollback finds none.

If a snapshot is written while a shard is unheard, both it and the real disk lack something, and both count as stand-ins.
Their values come back, and the wait ends once no record needs it.

## The limit

Copy a disk just as a put returns. That copy equals the disk after a power cut at that moment. If the holders crash before
a word leaves them, all else is equal too. After the power cut the loss must be committed without an operator, so it is
after the copy. Only a put that waited for its sync and its mark would differ, and no put waits for a disk. That is the
trade. Nor is a copy noticed whose index was taken after the last write and its values before: it looks like rot.

What does happen is what a power cut does. The loss is committed and told, and no older value comes back:
`test_a_snapshot_that_lacks_only_unsynced_writes_is_a_power_cut`.

**Tests.** `test_nor_does_it_if_only_shards_could_commit_the_marks`, and `MarksOnShards.*`, which catch `mark-on-shards`,
`await-every-mark` and `keep-unconfirmed`.
