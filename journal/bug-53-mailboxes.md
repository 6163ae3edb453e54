# Bug 53: a worker's mailboxes took its owner beyond its memory

**How it showed.** Twenty-four connections, each naming all its mailboxes, added 1.9 GiB to the owner.

**Cause.** The owner writes a mailbox first, so its pages are charged to the owner, and nothing counted them. They also stayed charged for
as long as a worker kept the file, even after it had left.

**Fix.** All lease tables and mailboxes come out of one allowance, 512 MiB and a 32nd of the pool (`owner/ipc/worker_memory.h`). A worker
that does not fit is refused, and one that names more mailboxes than are left is hung up on. When a worker is removed, its pages are freed,
but for the one that tells it so.

**Tests.** `test_the_mailboxes_of_many_connections_stay_within_an_owners_memory` and `test_a_worker_that_has_left_cannot_keep_the_owners_pages`,
in `tests/regressions/test_hostile_workers.py`.

**Cost.** An owner takes between about 130 and 300 clients, by its pool's size, where it took 1,024. A worker that uses up the allowance
limits the others to 64 calls in flight each.
