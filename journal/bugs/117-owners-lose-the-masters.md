# Bug 117: `add-master` made owners drop the links that could tell them of the next one

**Found by** a check of the fix of [bug 99](99-old-hosts-lose-each-other.md), of which it is the owners' half.

**How it showed.** The masters' hosts had been replaced once, so the running owners' own lists were out of date. Then `add-master` named a wrong port for the only master, or for all three, and was given again with the right one.
The owners never heard of that, and every call failed for good.

**The cause.** An owner dialled only the root's present addresses and its configured ones.

**The fix.** It also dials the addresses that it knew before, until the root's leader has answered at a present one. Such links only bring news, as those to configured addresses do.

**The test.** `test_owners_with_old_lists_hear_that_a_wrong_address_has_been_corrected`. The fix costs a second handshake with a master that has just been replaced.
