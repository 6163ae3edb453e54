# Bug 437: each restart gave a client another budget

**Found by** a check of the clients.

**How it showed.** After two restarts with a kept pool, one client's views held all of it.

**Cause.** Each attachment counted its own views.

**Fix.** Attachments to one pool share the count. The inode of the first segment tells the pool, so owners need not say anything.

**Test.** `test_a_restart_gives_a_client_no_second_budget`.

**Cost.** A local hit touches one more cache line, which is prefetched; this was not timed. A value that is viewed both before and after a restart counts twice.

**Slots in place** had the same gap: they keep their rooms over a restart, and the heir's budget began at zero. The client now counts them (`client/attach/slot_budget.h`), and
gives back a room that would exceed it. `test_a_restart_gives_no_second_budget_for_slots` shows it.
