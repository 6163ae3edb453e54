# Bug 624: of hosts with disks that were powered off, the last never went

**Found by** a check of the operator's procedures. Each host stops its owner and then its master, so the last owners have no quorum.

**The cause.** An owner leaves a pin's last copy to its disk only if no machine would take it, and only the masters could say that.

**The fix.** A stopping owner without leases tells all others itself, by a `Leaving` with no values. It goes at its `--drain-timeout` if every owner that took copies has told it the same.
One that is merely cut off hears that from nobody, and stays.

**The test** is `test_hosts_power_off_though_their_masters_go_too`.

**The cost.** Those hosts take that timeout, and send each other a note a second. An owner that dies unheard after the quorum has gone, or one of 0.2, can still keep the last ones.

**Since replaced.** An owner with a sound disk now [asks nobody](../stops.md).
