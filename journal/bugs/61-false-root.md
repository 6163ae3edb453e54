# Bug 61: a false root retired good disks, and fenced good owners

**Found by** a review of the fix of bug 18.

**How it showed.** By reading, and then in unit tests. A root that [a backup had elected](18-old-backups.md) could commit that a good
disk was succeeded. That disk believed it, and the status told the operator to wipe it. And a master with such a root gave its roster to
any sound shard that it led, which would take the holders of its values for fenced.

**The cause.** Logs, floors and dismissals were checked against the stamps, but not what the root's state says to other groups. Nor did
a master ever forget a retirement, even after the true root's snapshot had replaced the false one.

**The fix.** `Retired` comes with the root's lineage, and is refused like any other message of a false history. A snapshot of another history
replaces the list of retired disks. A shard's leader proposes no roster while its master's root lacks what a witness has seen. The map of shards
was safe already, since only a root that has caught up is acted on.

**Tests.** `BackupsTest.AFalseRootRetiresNoGoodDiskEvenAfterItHasBeenReplaced` and `FalseRootTest`, with the sabotage switch `doubt-false-root`.

**The cost.** `Retired` carries the root's stamps. A master whose root lags passes on no roster until it has caught up.
