# Bug 1630: a refused namesake got in at the owner's next restart

**Found by** a tester of the gate for last copies.

**How it showed.** A second host with the same host name and `--name` was refused while the owner ran, and kept asking. The
owner restarted with its pool, the newcomer was admitted, and all 20 pins were lost.

**The cause.** Under an equal machine name, another boot id passes for a reboot once the owner is silent.

**The fix.** The root's leader remembers each run that it has refused while the owner answered under another kernel. Such
a run is no reboot, so it always goes through the gate.

**The limit.** That memory is of one leader and one run of the newcomer. If either changes, and the owner is silent before
the next refusal, [the general exception](../last-copies.md#what-is-not-guarded) applies.

**The test.** `test_a_namesake_that_waits_stays_out_while_the_owner_restarts`.
