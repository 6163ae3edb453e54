# Bug 105: a master ran with `replicas = 3` in a fleet of two copies

**Found by** a review of the operator's tools, and then shown on real processes.

**How it showed.** All masters were restarted with `--replicas 3 --shards 12` in a fleet that was formatted with 2 and 6. They logged nothing of it, and the fleet was healthy,
with two copies of each value.

**The cause.** Only `--format` read those flags, and the same configuration file serves for both.

**The fix.** Once a master has read the fleet's settings, it compares them with those that it was given. If one differs it exits with status 2, and names both values. A setting that
is left out is not compared.

**The test.** `test_a_master_does_not_run_with_a_setting_that_its_fleet_lacks`.

**The cost.** A master that has run with such a setting unnoticed stops at its next start, until its configuration is mended. It may take part for a moment before it knows.
