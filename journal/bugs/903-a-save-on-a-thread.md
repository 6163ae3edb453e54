# Bug 903: the manual's way to save large values saved later bytes

**Found by** a check of the clients.

**How it showed.** A program gave `store.save` to `asyncio.to_thread`, as the manual said, cancelled the wait and reused the buffer. Another host read the later bytes.

**The cause.** A cancellation does not stop a thread, and a blocking call borrows its buffers until it returns.

**The first fix** was only to the advice. The manual warns against it, and gives large values to slots, [whose commits can be awaited safely](../awaited-calls.md#slots).

**The tests.** `test_no_array_can_change_a_slot_whose_commit_is_awaited`. `test_a_blocking_call_on_another_thread_has_its_buffers_until_it_returns` shows what stays.

**Still open.** A program that ignores the warning still saves the later bytes. The client [could refuse](../no-fix.md) a mutable buffer on an executor's thread, but that
would break programs which save from a thread pool correctly. `test_a_cancelled_write_on_a_thread_saves_no_later_bytes` is expected to fail.
