# K50: signals that no operator had meant ended daemons

**Found** when two test processes died of a SIGHUP. A check of the operator's tools read that Kubernetes sends SIGTERM again if
its kubelet restarts. On the released programs, that lost every last copy of a stopping owner.

**The cause.** SIGHUP had its default action, and any second stop signal was taken for consent.

**The fix.** Daemons ignore SIGHUP, and an owner ignores a signal that it has already had. It stops at once only for SIGTERM and SIGINT together, which is what
`systemctl stop` and `systemctl kill` have always sent. Even then it leaves last copies with its keeper.

**Tests.** `test_a_hangup_ends_no_daemon` and `test_a_repeated_signal_ends_no_stop_and_the_other_leaves_the_pool`.

**The cost.** A script that sent SIGTERM twice must send SIGINT instead. After a forced stop, the pool's memory is free only when the keeper ends.
