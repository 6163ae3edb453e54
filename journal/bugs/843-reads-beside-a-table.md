# Bug 843: each read that went to a task beside a large table froze the loop

**Found by** a check of [the fix of 711](711-calls-in-tasks-freeze-the-loop.md), which caused it.

**How it showed.** `create_task(finish(read, table))` took 760 ms with a million tuples.

**The cause.** The search went through the table though it had found the read.

**The fix.** Huge containers come last, and only if one of the creator's reads is nowhere else.

**The cost.** That of 711 stays for a creator that keeps another unawaited read to itself.

**The test.** `test_a_huge_table_is_searched_once_and_only_for_a_task_that_has_reads`
