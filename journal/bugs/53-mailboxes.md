# Bug 53: a worker's mailboxes took its owner beyond its memory

**Found by** the review of 3b8f549's security.

**How it showed.** Twenty-four connections, each naming all its mailboxes, added 1.9 GiB to the owner.

**Cause.** The owner writes a mailbox first, so its pages are charged to the owner, and nothing counted them. They also stayed charged for
as long as a worker kept the file, even after it had left.

**Fix.** All lease tables and mailboxes come out of one allowance, 512 MiB and a 32nd of the pool (`owner/ipc/worker_memory.h`). A worker
that does not fit is refused, and one that names more mailboxes than are left is hung up on. When a worker is removed, its pages are freed,
but for the one that tells it so.

**Tests.** `test_the_mailboxes_of_many_connections_stay_within_an_owners_memory` and `test_a_worker_that_has_left_cannot_keep_the_owners_pages`,
in `tests/cluster/security/test_hostile_workers.py`.

**Cost.** An owner takes between about 130 and 300 clients, by its pool's size, where it took 1,024. A worker that uses up the allowance
limits the others to 64 calls in flight each.

## The fix refused clients for the sake of others that had left

A program that connected, read a view, closed and dropped the view, over and over, was refused 95 times in 100, with no other client there. Nothing wakes the
owner when the last view of a closed client ends, so those clients counted until the next survey, and half a second of them filled the smaller limit.
The owner now looks for them before it refuses a worker or a mailbox. The test is `test_a_client_that_has_left_keeps_no_other_out`, in
`tests/cluster/clients/test_closed_clients.py`.

**What stays.** A removed worker that keeps its files keeps one page of its lease table, and the files' inodes, on the owner's account.
