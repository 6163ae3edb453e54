# Bug 562: pins that waited for the root held up plain puts

**Found by** a check of the clients, with one owner cut off from the root's leader.

**The cause.** A pin kept its share of the namespace's credit until the root answered.

**The fix.** It gives the share back after a quarter of a second, as a put does that waits for its shard.

**The test.** `test_plain_puts_pass_pins_that_wait_for_the_root`.
