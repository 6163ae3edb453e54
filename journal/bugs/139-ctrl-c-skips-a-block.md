# Bug 139: a Ctrl-C made a stream skip a block

**Found by** a check of the clients.

**How it showed.** `next(stream)` raised `KeyboardInterrupt`, and a caller that went on got the following key's block in its place.

**The cause.** A stream closed only if a signal's handler ran during its wait. With the block at hand there is no wait, so Python ran the handler just after the return, and dropped the view.

**The fix.** The stream runs the handlers itself, as the last thing before it returns, and closes if one raises. That alone left 5 of the check's 139 interrupts,
which came between that check and the return. So a view that is dropped by a `KeyboardInterrupt` on its way up the stack now closes its stream too.

**The test.** `test_ctrl_c_closes_a_stream_that_did_not_have_to_wait`.

**The cost.** One small allocation for each block.

**Since then.** Other exceptions that a handler raises in the instant of the return were at first left to the caller. That was [bug 164](164-a-lost-block.md).
