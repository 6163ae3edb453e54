# Bug 52: a worker hung its owner with a file that does not close

**Found by** the review of 3b8f549's security.

**How it showed.** A worker sent a socket with unsent bytes and `SO_LINGER`. The owner's `recv` dropped it, and that last close blocked its main
thread for as long as the worker liked.

**Cause.** The owner relied on `SO_PASSRIGHTS`, which came with Linux 6.16, and did nothing where that failed.

**Fix.** Where it fails, the owner peeks at each message, and hangs up without reading one that has files. Since files can also wait behind
other messages, it then closes every worker's socket on a thread of its own. While 256 are still closing, it accepts no more workers.

**Test.** `test_a_file_that_does_not_close_blocks_no_owner`, in `tests/cluster/security/test_hostile_workers.py`. The bug cannot show on Linux 6.16 or
later, so the test makes that one option fail with a seccomp filter. It has run only so, and never on an older kernel.

**Cost.** Before Linux 6.16, one more system call for each request, and a thread for each disconnection.

## `/healthz` said "ok" meanwhile

It is served by a thread of its own, which knew nothing of the main one. On both daemons it now fails once the main thread has not come round for 10 s.
`test_healthz_fails_while_the_main_thread_hangs` stops that thread alone, and fails at d6e4290. The chart still has no liveness probe ([bug 48](48-strangers-fail-probes.md)).
