# Bug 226: a second try waited for another key

**Found by** `test_a_cancelled_read_lets_go_of_its_blocks[directly]`, which hung in 4 runs of 18 on busy cores.

**How it showed.** One key of a `get_many_into` was in a shard without a leader. The others were asked for on a lent link, and their holder was silent for 2 ms.
They then stayed unread until the call's timeout, and failed with it.

**The cause.** What a loan had not brought was asked for again only once the owner had answered the whole request.

**The fix.** While the answer is still awaited, such values are asked for again at once, in a request of their own.

**The test.** `test_a_key_that_waits_holds_up_no_second_try_for_another` makes the loan fail by a stale hint, and hangs without the fix.
