# Bug 791: one pin keeps a host with a bad disk on, once the masters have gone

**Open**, and no fix has been tried. Found by a tester of the fixes of bugs 684 and 706. Nothing is lost.

**The cause, by reading.** The other holder begins its read-backs only when its pins are seen to. Without masters that is when its time is over, so it closes at once. They could begin earlier.

**The test** is in tests/cluster/disk/test_poweroff_beside_a_pin.py.
