# Bug 543: a needed master went in a long pause

**Found by** a check of the fix of [bug 434](434-a-rollout-takes-the-quorum.md).

**How it showed.** One master was down, a second stayed at SIGTERM, and the third was paused for 15 s. The second went. Though it was started again, the roll call let no put be saved until the first was back.

**Cause.** After 10 s the gate took a fleet without leaders for stopped. But it would have resumed: this very restart forced the roll call.

**Fix.** With or without leaders, a master stays while some group lacks a majority without it, and may have one with it. A voter counts for that if it has not restarted, or if it is silent.
It is known to be gone only once its host refuses a connection, or its name no longer exists. Masters that all stop together stay for 2 s more, so that each sees the others' intent.

**Tests.** `tests/cluster/masters/test_stop_in_a_pause.py`.

**Cost.** Those 2 s. A master whose peers' hosts are dead cannot tell that from a pause, so it stays until one is back, or until it is killed, as its log says.
