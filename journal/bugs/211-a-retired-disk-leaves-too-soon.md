# Bug 211: a retired disk leaves before the roll call has heard it

**Found by** `test_so_do_they_if_the_lost_disks_place_is_taken_by_the_one_that_it_succeeded`, which failed in 4 of about 85 runs on a busy machine. No answer was wrong.

**How it showed.** All masters restart, one of them on the disk that its lost disk had succeeded. That one exits as retired within 80 ms. The others then wait for its name until an operator acts.

**The cause.** A retired disk may answer for its name, but a roll call takes two rounds, 50 ms apart. The disk exited as soon as it had heard that its groups had gone on without it, which the same messages tell it.

**The fix.** It stays until a second has passed since its start, and since any replica without a floor last asked it. It stays 10 s at most, as the host is needed for a successor.

**The test** is `NodeTest.ARetiredDiskStaysForARollCallButNotForEver`. The other then passed 114 runs of 114. **The cost:** a retired master's process may end up to 10 s later.
