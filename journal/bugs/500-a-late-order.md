# Bug 500: a delayed order acted after its repetition

**Found by** a check of the core, with a relay that held bytes back.

**How it showed.** The tool was interrupted, and run again with success. The first order then arrived, and cleared later pins, or fenced a new owner.

**The cause.** Each run draws a nonce of its own, and an order had no condition.

**The fix.** An order carries the root's version from before it was sent, and does nothing once another for its name has been decided since. A tool that still runs then gives it anew.

**The tests** are in `test_late_orders.py`.
