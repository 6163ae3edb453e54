# Bug 711: queued calls in tasks froze the event loop

**Found by** a check of the connectors.

**How it showed.** A thousand reads under `wait_for` or `gather` held the loop for 11 s, where 0.2 took 0.09.

**The cause.** [The fix of 661](661-calls-miss-a-cancellation.md) searched all new tasks after each maker's step.

**The fix.** Each new task is looked at once. The loop's `call_soon` tells of it, since every task asks that for its first step. A large container is searched once in a turn, however many tasks share it, and not if their creator is a task that holds no unawaited read.

**The first fix** stood in for `create_task`, and skipped large containers. It [lost sight](802-an-interrupt-fills-reused-buffers.md) of reads in those, in a bare `asyncio.Task`, and in tasks of a `create_task` that was bound before the loop's first read.

| Considered | Why not |
|---|---|
| `all_tasks` once in a turn | It takes tasks times turns, and may come after a task's first step. |
| Search large containers only at a cancellation | The read may have been taken out by then. |
| Take a large container to hold every read | Each cancelled request would end the others' prefetches. |

**The cost.** About 1 µs for each callback of a loop that has made a read. A task that has an unawaited read, and gives new tasks a table of 500,000 entries, holds the loop for 30 to 50 ms in that turn, or 300 to 450 ms if the entries are tuples.

**The tests.** `test_a_burst_of_calls_does_not_freeze_the_loop`, `test_a_huge_table_is_searched_once_and_only_for_a_task_that_has_reads`
