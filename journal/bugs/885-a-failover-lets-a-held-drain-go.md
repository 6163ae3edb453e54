# Bug 885: a failover let a held drain move pins into memory

**Found by** a check of the second fix of [703](703-a-power-cut-after-a-move.md).

**How it showed.** A drain waited for a sound disk, and the masters restarted in turn. A power cut then took up to 29 of 60 pins.

**Cause.** A new leader took a holder that it had yet to hear for one without a disk.

**Fix.** Such a holder may have its pins on one.

**Test.** `test_a_drain_is_held_through_a_failover`.
