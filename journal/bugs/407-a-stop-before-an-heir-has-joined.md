# Bug 407: a stop before an heir had joined skipped the disk

**Found by** a check of disks and stops.

**How it showed.** A fleet was stopped just after a restart with kept pools. One owner went with its values unwritten, on the other's word, and the other
never went. A second signal then lost some 350 of 400 pins.

**The cause.** An owner that had not joined was taken to hold nothing, and began a drain, which the root never forgets.

**The fix.** A stop makes no choice that it cannot undo. An
owner with a disk no longer asks to leave. While its disk takes nothing, it reports no pool's id, for which the masters of format 11 already move all its
values. It goes on writing meanwhile, and takes whichever way out opens. It closes a sound disk after a drain too, and tries a closing that has hung again.

**Tests.** `test_heirs_that_are_stopped_before_they_join_write_their_pools_out`,
`HardStopsWithKeepers.HeirsThatAreStoppedBeforeTheirClaimsWriteTheirPoolsOut` and `HardStops.AClosingThatHasHungIsTriedAgain`.

**The cost.** A stop with a disk takes a tenth of a second longer.

**A suspicion that was wrong.** A check read that such an heir exits at once, and leaves its last copies to its keeper. It does not, since kept copies count as
undecided: `test_an_heir_that_is_stopped_before_it_has_joined_moves_its_last_copies` passes on 0.2 too.
