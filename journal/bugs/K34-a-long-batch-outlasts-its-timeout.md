# Bug K34: a long batch outlasts a short timeout

**Found by** a reading of the promises, in what [an earlier fix](long-batch-overruns-its-timeout.md) had left.

**How it showed.** With a paused owner, 200,000 keys and a timeout of 0.1 s, Python's `get_many` takes 0.18 s, `get_many_into` 0.21 s and `put_many` 0.15 s.

**Cause.** A call reads each key, looks for a local hit, and makes a result for it, also after its time has run out.

**Fix.** **Open.** One result for each key takes time in proportion, so some batch outlasts any timeout. To stop waiting early would rest on a guess of the machine's speed.

**Tried.** `get_many` looked up no further keys once its time was up, gave them an error that needs no allocation, and took `bytes` keys by a shorter way. With a million keys and a
timeout of 10 ms, four calls on a busy machine took 77 to 171 ms of CPU time, against 237 to 483 before. Python needs 8 to 14 ms only to copy that list. So the bug stayed, and a long
batch with a timeout of 0 lost its local hits. It was not kept.

**Test.** `test_a_long_batch_keeps_a_short_timeout` is expected to fail.

**Cost.** None.
