# K8: a clock killed an owner that stayed for last copies

**Found by** a reading of the manual, which admitted it.

**How it showed.** systemd killed such an owner after a day, and forced a reboot after half an hour.

**Cause.** `TimeoutStopSec=1d`, and the `JobTimeoutSec` of `reboot.target` and `poweroff.target`.

**Fix.** The package lifts all three limits, so that only a person gives values up. `wait-for-poolkv.target` keeps sshd running until the owner has gone, for `systemctl kill poolkv-owner`.
A shutdown inhibitor was not tried: it could not help once a reboot has begun, and a fault may come after that.

**Tests.** `test_no_clock_ends_an_owner_that_stays`, `test_a_shutdown_leaves_the_master_and_a_way_in_until_the_owner_has_gone` and `test_an_owners_stop_has_no_time_limit`.
A real reboot, and a real login during one, have not been tried.

**Cost.** A host whose owner has last copies, such as the only owner of a fleet without disks, does not reboot until they have moved or are given up. The package removes the
half-hour limit for the whole host. An owner starts after sshd.
