# Bug 533: a reboot beside a bad disk ended values

**How it showed.** A check of [K2's fix](K2-one-failing-disk.md) rebooted the sound holder in order. As few as 61 of 150 values were left.

**The cause.** Only a live holder whose disk was sound at that moment counted as keeping a value. So repairs filled the other's pool, and its evictions ended every copy.

**The fix, and its cost.** A holder counts if it or its heir is live or has said that it comes back, unless it is known to have no usable disk. Exact gets of such values wait until it is back. A holder that is silent without notice still does not count.

**Tests.** Those of test_reboots_beside_bad_disks.py.
