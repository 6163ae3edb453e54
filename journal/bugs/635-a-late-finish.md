# Bug 635: a delayed `finish` acted after nodes were told that they could go back

**Found by** a reading of [bug 416's fix](416-a-refused-finish.md), and shown with a relay that held the order back.
Eight seconds after the tool had ended, the status said that any node could go back. The order then arrived, and the
format rose.

**Cause.** The order had no condition, and so no end. [Bug 500's](500-a-late-order.md) needs a later order.

**Fix.** The status carries its master's clock, the order gives that back, and the master ignores a `finish` that rests
on a status over 2 s old. A tool that still runs sends it again. One that gives up waits those 2 s out.

**What is left.** A killed tool's order can still act for 2 s, and a tool of 0.2 gives no time back.

**Cost.** Eight bytes in a status and in an order. `finish` needs a round trip of under 2 s.

**Test.** `test_a_finish_that_arrives_long_after_its_tool_has_ended_does_nothing`.
