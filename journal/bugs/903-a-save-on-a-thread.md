# Bug 903: the manual's way to save large values saved later bytes

**Found by** a check of the clients.

**How it showed.** A program gave `store.save` to `asyncio.to_thread`, as the manual said, cancelled the wait and reused the buffer. Another host read the later bytes.

**The cause.** A cancellation does not stop a thread, and a blocking call borrows its buffers until it returns.

**The fix** is to the advice, since that call cannot know that anything awaits it. The manual warns against it, and gives large values to slots, [whose commits can be awaited safely](../awaited-calls.md#slots).

**The tests.** `test_no_array_can_change_a_slot_whose_commit_is_awaited`. `test_a_blocking_call_on_another_thread_has_its_buffers_until_it_returns` shows what stays.
