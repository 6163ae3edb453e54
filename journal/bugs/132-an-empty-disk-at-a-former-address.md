# Bug 132: a fleet claimed another's empty disk, at an address that it had left

**Found by** a review of the fixes of bugs [99](99-old-hosts-lose-each-other.md) and [117](117-owners-lose-the-masters.md).

**How it showed.** A master's host was replaced, and a newcomer to a second fleet, with the same credentials, was started at the old address. The first fleet reached it before its own did.
Its own fleet then refused it for good, as a master of another. It got no vote in either, and nothing was lost.

**The cause.** An empty disk takes [the first cluster id](../origins.md) that it is told. Masters told theirs wherever they dialled, also at former addresses and at those on their command lines.

**The fix.** At an address that is no master's now, the dialler lets the other side speak first, and hangs up on a disk that has no cluster id.

**The test.** `test_a_fleet_does_not_claim_an_empty_disk_at_an_address_that_it_has_left`.

**The cost.** An empty disk that only the others' command lines name, and whose own names none of them, meets the fleet only after `add-master`. It had no part before that anyway. No format changed.

**The second fix.** A check of the first started a master on an empty disk, with the former address in its `--masters`. Until it had the root's state it took that list for current, and passed on the cluster id
that it had just been told. A dialler now speaks first only if it has the root's state or is a founder, and only to the very name that the root has at that address.
The test is `test_nor_does_a_master_that_starts_on_an_empty_disk_with_that_address_in_its_list`.

**The third fix.** A master that had been down through a replacement claimed an empty disk of the same name at the old address, in its first moment. It now speaks first only while it is in step with the root's leader,
or once it has tried to be for 5 s. That delays a roll call by as much, if an empty disk's own list names no master that runs. The test is `test_nor_does_a_master_that_was_down_while_that_address_was_left`.

**The fourth fix.** Such a master that heard no other for 5 s still claimed the disk. That exception is gone, so only a master in step with the root's leader speaks first. The test is `test_nor_does_it_if_it_hears_no_other_master`.
While the root has no leader, an empty disk whose own list names no master that runs now waits until its list is corrected.

**What does not go wrong, by reading.** A master learns former addresses from the root, so it has its cluster id by then, and the other fleet refuses it. An owner takes news only from its own fleet,
and a former address counts for nothing when it chooses a fleet or leaves one. An empty disk whose own `--masters` lead to another fleet still takes that one's id: nothing else tells it where it belongs.
