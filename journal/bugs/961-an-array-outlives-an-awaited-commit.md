# Bug 961: an awaited commit saved what an array wrote later

**Found by** reading, while making sure that [no awaited call borrows](../awaited-calls.md).

**How it showed.** With 0.3, a program kept `slot.buffer`, gave up waiting for `commit_many` through `asyncio.wait`, and wrote to that memoryview. Another host read the later bytes.

**The cause.** The commit reads the slot on the queue's thread, and an array that outlives the slot keeps its buffer.

**The fix.** Unless its queue is polled, the call raises while anything refers to one of its slots. They stay as they were.

**The test.** `test_no_array_can_change_a_slot_whose_commit_is_awaited`.
