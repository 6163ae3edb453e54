# Bug 353: a smaller disk cuts values off

Found by a check, which shut a fleet down and started it with a smaller `--disk-size`. All 480 pins were lost, without a word.

**The cause.** A row beyond the new size was taken for a damaged one, and cleared.

**The fix.** The size of the values' file is the disk's former size. If a row is valid within that and not within the new one, the owner names that size and exits, before it has written anything. It exits as in a crash, since one with a kept pool or a slow disk may have registered already, and a stop would give its copies up.

To run on without the disk would [lose the values too](354-an-unread-disk-taken-for-empty.md). To keep the former size, the core would have to know it before it starts, and so wait for a disk that may hang.

The test is `test_a_size_that_would_cut_values_off_is_refused`.

Two unit tests changed with it, and had a second reader. `AreNotChangedByBeingOpened` now asks for more, and
`NeverBringsBackARowThatARunHasLeftOut` reaches the same state by another way.
