# Bug 417: pins of existing values passed the quota

**Found by** a check of the masters: puts of one byte, with `pin` and `if_absent`, pinned 64 MiB under a quota of 4.

**The cause.** A put claimed its own size once, at its start, whatever it went on to pin.

**The fix.** `Puts::with_grant` stands before every write that pins, and asks for that write's size.

**The test.** `test_pinning_a_value_that_is_there_takes_that_values_size`.
