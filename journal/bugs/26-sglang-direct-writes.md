# Bug 26, in SGLang: weights that were written with no request were never noticed

**Found by** the review of 3b8f549's engine integrations.

**How it showed.** After such a write the server saved its pages under the old name for ever, and a server with the old
weights loaded them.

**Cause.** The weights were checked only after a request that could change them.

**Fix.** The thread of backups waits for a check that began after its pages were queued. In each round of the
scheduler's loop the ranks agree whether any of them waits, and then check together. One check serves the whole queue.
Pages that were computed since the last check count as nobody's if the next finds a change, so they stay out even if the
old weights come back. For the same reason there is also a check before a request that may write.

A write that is undone between two checks is [counted](26-direct-writes-in-vllm.md#counting-every-write-that-torch-makes), as in vLLM,
and the same [remainder](26-direct-writes-in-vllm.md#what-no-fix-can-reach) is assumed not to happen.

**Tests.** In `test_sglang.py`: `test_nothing_is_saved_after_a_write_that_comes_with_no_request`,
`test_pages_of_such_a_write_stay_out_after_a_request_has_undone_it`, `test_backups_wait_for_a_check_and_one_serves_them_all`
and, with two processes, `test_a_write_to_one_rank_stops_the_backups_of_another`. Each fails without the fix.

**Cost.** A busy server spends up to 5% of its time on checks, and a backup may wait for 20 times a check's length.
Several ranks exchange a number in each round. None of that was measured on a real server. SGLang refuses a flush while
a backup waits. Its paused loop would never have heard of that backup's end, so the plugin has it listen.
