# Bug 791: one pin kept a host with a bad disk on, once the masters had gone

**Found by** a check of the fixes of bugs 684 and 706.

**How it showed.** The master stopped, then the sound owner, and then one with a bad disk, which stayed for about 4,000 of 6,000 values. Nothing was lost.

**The cause.** The other holder begins its read-backs only when its pins are seen to. Without masters that is when its time is over, so it closed at once.

**The fix.** Read-backs that have waited for pins get as long again, which is at most another `--drain-timeout`. That only puts the closing off: all of its conditions are still judged in the step that closes.
To begin them earlier would cost no time, but they list their partners and values once, and moves may change both.

**The test** is in tests/cluster/disk/test_poweroff_beside_a_pin.py. Without masters, the owner with the bad disk stays again: that is [bug 684](684-a-bad-disk-keeps-its-host-on.md).

**The cost.** A stop that has waited for pins may take twice as long, if another holder has a bad disk or is absent.
