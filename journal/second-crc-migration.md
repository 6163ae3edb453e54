# Old values get their second CRC

**The problem.** A value from before format 12 has only a CRC32C, which [all values that end in their own share](bugs/K16-values-that-share-a-checksum.md). A stray write of one over another passed every check,
for as long as the value lived. Pins live for ever.

| Option | |
|---|---|
| Tell users to put them again | It was the advice. A `save` leaves them, and nobody knows their keys. |
| End them all | It loses pins. |
| Each holder takes the CRC by itself | It would vouch for whatever lies there, and two holders could serve different bytes. |
| **The shard asks every holder, and commits what they agree on** | Only damage that all copies share passes. That is now an assumption. |

`CrcMigration` walks a shard's records while any lacks the CRC, and takes on another page whenever fewer than 16 values await their holders. A lookup or a declined move goes ahead of the lap.

**What a disk proves.** The plan was to commit at once on a disk's XXH3. But that hash is taken when the value is written to the disk, and release 0.2 then checked only the CRC32C.
A copy that was damaged in memory and written at a shutdown has a good hash. So a disk overrules only its own holder's memory. If it differs from another holder, nothing tells which is right, and the value is lost.

**Meanwhile.** To withhold at the leader would need every path that grants: lookups in lanes, quorum reads, claims and audits. So the owner withholds, where a read takes a record, and never shows such a copy in its index.
It also moves none, since the copy that would go may be the right one. A copy that was whole before its CRC came is verified by every view, whatever the owner's trust in its memory.

**The cost** is that a read needs all holders, until a silent one is back or removed. At first repair could replace it, which was [bug 978](bugs/978-a-repair-before-the-comparison.md). Before format 13 nothing can be committed, so there the values are served as 0.3 serves them.

**Zero.** It stood for a missing CRC. One value in four billion really has it, which is one new put in four hours at full rate, and it would have been withheld for ever. So a checksum has a flag for that.

**Rows** on disks and in kept pools are matched by the first CRC alone, as before, and learn the second from the record.

**To wait less, or to take a majority,** was [tried and undone](bugs/1631-an-old-value-settled-on-one-copy.md).
