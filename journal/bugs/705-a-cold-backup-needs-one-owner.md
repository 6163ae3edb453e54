# Bug 705: a backup of a stopped fleet elected on one owner's word

**Found by** a check of the core.

**How it showed.** A master was backed up while all five owners were down. Four came back, and overwrote a pin. The backup was restored, the fifth booted first, and a get gave the old value.

**Cause.** The roll call awaited owners that its disk had as silent only until one owner had checked in. The manual said "most owners".

**Fix.** Every listed owner counts, so any two sets that pass share one. Exactly half pass if they include most of the live ones, which keeps that so, and lets an only master restart beside one dead owner of two.
To count only those with a keeper or a disk would have missed the witness records, which all have.

**Tests.** `test_a_backup_awaits_most_owners`, `NoTwoSetsOfOwnersPassWithoutSharingOne`, which catches `await-silent-owners`, and rules 7 and 8 of `recover.pml`.

**Cost.** If most listed owners are dead and were never removed, a roll call now needs `poolkv recover`, even if they died long ago. With one master, that is at each of its restarts.
