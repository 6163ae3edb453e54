# Bug 99: `add-master` cut the links between disks that still had votes

**Found by** a check of the operator's tools.

**How it showed.** The only master was replaced, and its successor was replaced too before it had all its votes. Or three masters, whose own lists were out of date, were given new hosts by three orders in a row.
With no fault at all, the root and many shards had no leader for good, and `add-master`, `recover` and `reset` all refused. Nothing was lost.

**The cause.** A master dialled only the address that the root has now for each name, and those on its command line. Two disks whose names had both gone elsewhere closed their link, though each needed the other's vote.

**The fix.** The root remembers where each disk was before its name got another address, 256 of them in all. A master dials there too, for as long as that disk has a vote in one of its groups and is not at its name's address.
A disk at a former address never succeeds another.

**The test.** `test_disks_that_still_vote_find_each_other_wherever_their_names_have_gone`, also with a restart of all three. Both of the check's cases hold too.

**The cost.** The root's state has one more field, so the wire and disk formats changed. While a voter that has moved is down, the others log that its former address does not answer either.

**Not chosen.** Refusing a new address during a succession. A successor that is dead must stay replaceable, and the case of three names has no overlap in any one of them.
