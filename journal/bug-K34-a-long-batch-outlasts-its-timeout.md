# Bug K34: a long batch outlasts a short timeout

**Found by** a reader of the promises, in what [an earlier fix](bug-long-batch-overruns-its-timeout.md) had left.

**How it showed.** With a paused owner, 200,000 keys and a timeout of 0.1 s, Python's `get_many` takes 0.18 s, `get_many_into` 0.21 s and `put_many` 0.15 s.

**Cause.** A call reads each key, looks for a local hit, and makes a result for it, also after its time has run out.

**Fix.** **Open.** One result for each key takes time in proportion, so some batch outlasts any timeout. To skip late local hits would shorten that, but calls with no time to wait rely on them. To stop waiting early would rest on a guess of the machine's speed. Neither was built.

**Test.** `test_a_long_batch_keeps_a_short_timeout` is expected to fail.

**Cost.** None.
