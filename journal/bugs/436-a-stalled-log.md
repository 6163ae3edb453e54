# Bug 436: a stalled reader of the log hung the daemons

**Found by** a check of what other stores' users have reported.

**How it showed.** An owner's standard error was a full pipe. At its next line, every put and get on that host failed.

**Cause.** Each thread wrote its own lines, and waited for as long as that took.

**Fix.** One thread writes them, from a queue of 1 MiB. Beyond that, lines are dropped and counted. A caller still waits for its line, so that a crash does not take the last
ones with it, but for no more than 50 ms in a second, and not at all during a stall. A write that does not block would have missed a file on a frozen disk.

**Tests.** `test_daemons_serve_while_their_log_is_stalled` and `LogSink.*`.

**Cost.** A thread in each daemon.

**Last words** are written directly, so at first a daemon that failed ended only once they were read: after a SIGBUS its other threads went on. Now an alarm ends it after 2 s.
`test_a_failing_owner_ends_though_its_log_is_stalled` shows it.
