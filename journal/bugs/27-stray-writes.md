# Bug 27: one worker's stray write changed another's value

**Found by** the review of 3b8f549 that went through its admitted limits.

**How it showed.** A worker wrote to its slot after the commit. The next reservation had the same address, so the write
became part of another worker's value, under a valid checksum, on every host. An overrun changed saved and leased values,
and `restore_into` passed the changed bytes on.

**Cause.** Every worker mapped the whole pool writable, and no read on the owner's own host looked at a checksum.

**Fix.**

- The pool is mapped read-only. Each open slot gets a mapping of its own, between unused pages, which ends before the
  checksum is taken or the abort is sent (`client/attach/guarded_mapping`). Its addresses then rest for 64 GiB of further slots.
  [Since then](#a-late-dma), only the client's own copy uses such a mapping.
- Footprints are whole pages, so that such a mapping holds no neighbour.
- The index and the owner's replies carry the checksum. The calls that copy out compare it, and report a bad copy to the
  owner, which rechecks and drops it. The calls that copy in compare the slot with its source after taking the checksum.
- Reserved huge pages (hugetlbfs) are no longer used. They cannot be mapped a page at a time, and a worker could punch a hole
  in them, after which the owner's next touch could be a SIGBUS. The pool still asks for transparent ones.
- The simulator's workers compare checksums and report damage, as the calls that copy do. A rotten hit is still mended and judged, as a view.

**Tests.** `tests/cluster/integrity/test_stray_writes.py`.

**Views** were at first left unverified, for the reason [measured below](#what-it-costs-to-verify-a-view). They are now verified [unless the owner trusts its memory](../trusting-memory.md), and
`test_a_view_gives_no_damaged_value` passes. A worker that means harm can still make its mapping writable again.

**Cost.** The layout of shared memory is version 9. A tiny value takes 4 KiB also in pools of 128 MiB or less. A process can
have 16,382 slots open by default. A host that relied on reserved huge pages must give them back as ordinary memory.

Medians of two runs each, from Python, with two owners on one machine. **The machine was busy** (a load of 36 to 77 on 32 cores).

| | 3b8f549 | With the fix |
|---|---|---|
| `save` of 16 blocks of 2 MiB | 8.0, 8.9 ms | 11.2, 12.7 ms |
| `put` of 4 KiB | 1.01, 0.97 ms | 1.11, 1.19 ms |
| `put_many` of 1,000 values of 4 KiB | 28, 25 ms | 36, 41 ms |
| `restore_into` of 16 local blocks of 2 MiB | 0.69, 0.74 ms | 1.06, 1.26 ms |
| A local hit, as a view | 0.6, 0.4 µs | 0.4, 0.4 µs |

## A late DMA

**How it showed.** A device writes through pages that it has pinned, whatever has become of their mapping. With io_uring's registered buffers as the
device, a write after an abort became part of the value of the next worker to fill that room, and one after a commit changed the saved copy.

**Tried first.** Punching a hole in the room before it goes to another writer, so that it gets fresh pages. In small pages that worked. In a
huge page it did not: the kernel cannot split one that is pinned, so it only zeroed the range, and the late write still landed there.
Nor could a hole help after a commit, in pages of any size: if a slot lies in the pool, the pages that the device has pinned are the saved value.
Only a copy parts the two, and nothing tells a process reliably whether a page is pinned, so every commit must make one.

**Fix.** No pool page is ever writable at an address that the caller knows. A slot's buffer is fresh private memory, and its commit is the copy that
a `put` makes. The kernel keeps pinned pages from everybody else. A closed client can no longer write to the pool at all, so the owner's
record of slots that were left open is gone, and the status again names only views as leases.

**Tests.** `test_a_late_dma_changes_no_value` and `test_between_its_calls_a_worker_can_write_nowhere_in_the_pool`. Both fail at d6e4290.
`test_a_slots_addresses_are_used_again_only_after_their_rest_and_are_then_clean` runs the reuse of addresses, which had no test.
At first the fix counted a parent's open slots against its forked child: `test_a_parents_slots_do_not_count_against_its_child`.

**Cost.** A slot is no longer written straight into the pool: it costs a copy and fresh pages, and a worker needs memory for its open slots. The engines
use `save`, which is unchanged. From Python, with a load of 56 on 32 cores, medians of 40 in two runs each:

| 32 MiB, to two owners | d6e4290 | With the fix |
|---|---|---|
| In slots of 2 MiB | 20, 20 ms | 25, 26 ms |
| In slots of 256 KiB | 29, 34 ms | 60, 65 ms |
| `put_many` of 2 MiB each | 15, 17 ms | 14, 16 ms |

## A slot that was kept still took room twice

**How it showed.** In a full pool, the commit of a slot under a live array was refused, though its room had been reserved. And since
[a hash of a slot keeps it too](28-released-memoryviews.md#an-extension-that-keeps-a-bare-address), a worker that hashed its slots, committed them and kept
them in a list ran over its budget.

**Cause.** A kept slot still committed a copy in other room, as it had to while its buffer lay in the pool. Its own room stayed empty and reserved.

**Fix.** It commits its own room, and keeps only its buffer. The owner no longer lets any worker reserve a second third of the pool.

**Tests.** `test_a_slot_under_a_live_array_needs_no_room_but_its_own` and `test_slots_that_were_hashed_count_for_nothing_once_committed`. Both fail at 24c22cd.

**Cost.** In C++ a kept slot can no longer be committed a second time. Buffers that are kept after their commits are bounded only by their number.

## What it costs to verify a view

A local hit may take 20 µs. These are the *fastest* of 200 tries (15 for the last row) on one core of a Xeon, so the machine's load does not count against them:

| µs | CRC32C, in no cache | CRC32C, just read | Only loading a byte of each line, in no cache |
|---|---|---|---|
| 64 KiB | 6.5 | 1.1 | 5.0 |
| 256 KiB | 23 | 4.0 | 19 |
| 2 MiB | 198 | 81 | 158 |
| 64 MiB | 7,850 | 8,081 | 5,704 |

Any check must read every byte, and for a block that alone takes eight times too long, so no faster checksum would do. Values under about 128 KiB
could be verified in time. But no check at the start protects a view from memory that fails while it is held, and blocks are larger.

## Views of a value that was written in place

ECC does not stop a device's late write, yet trusted views showed its bytes until the scrub came by. An index entry now says whether its value was copied into its room, and a
client trusts no other view. `test_no_view_of_a_value_that_was_written_in_place_is_trusted` shows it.

Such views cost a checksum on the writer's host, as all do under an owner of 0.2, which does not say.

Two gaps were left at first, and the test now has a case for each:

- **An heir forgot how a kept copy was written.** A row's padding may hold anything, and a new layout would cost the pool at a rollback. So its `filler` says it: a
  copied value has a mark there, and zero means any device. Values kept from 0.2 have zero, so their views are verified for as long as they stay.
- **Clients of 0.2 trusted every view.** They read one flag, which now stays false; newer ones read another. So they verify all views, at the cost in the table above.

## Clients that cannot verify

A client of 0.1 verifies no view, and takes its hits from the index without a word to its owner.

| Option | |
|---|---|
| An empty index for such a client | The index is handed over before the client names its format. |
| The annex's `hits_suspended` | 0.1 has no annex. |
| No serving lease where older clients look | They would report a restore that is merely late as a failure. |
| **An epoch that no entry has** | A hit needs the entry's epoch to equal the lease's. Newer clients read the true one from what was padding. |

**Fix.** While a client of 0.1 is attached, and none of 0.2, its owner shows older clients such an epoch. It then asks for every value, and the owner reads the copy before it leases
it, unless a new client would trust the view.

**Tests.** `test_no_view_of_a_value_that_was_written_in_place_is_trusted` and `test_an_older_client_gets_the_other_holders_copy`, each with 0.1.

**Still open** beside a client of 0.2, and until the owner's next survey and renewal, since it knows such a client only by its silence. `test_the_first_view_of_a_client_of_0_1_is_verified` is expected to fail.
The first fix had no such gap: it always hid from older clients what a new one would verify. That was [bug 780](780-older-clients-lost-their-hits.md). To hide at each handshake would bring
that back for moments.

No other way is left. Both releases get the same handover before they say a word, and a hit of 0.1 runs none of the owner's code. So whatever keeps 0.1 from its first hit keeps 0.2 from it too.

**Cost.** Clients of 0.1 have no hits, and share one thread's checksums. The first fix was timed; a client of 0.2 now pays only for the puts.
A client of 0.2, with one owner that does not trust its memory, on a busy machine. Medians of 40, in three alternate runs:

| | cef8f569 | With the fix |
|---|---|---|
| `put_many` of 16 blocks of 2 MiB | 8.9, 11.3, 8.2 ms | 13.7, 12.7, 12.2 ms |
| `restore_into` of those | 4.9, 5.1, 3.6 ms | 7.7, 6.2, 6.1 ms |
| `get` of 4 KiB | 1, 1, 1 µs | 27, 27, 102 µs |

**Closed in 0.4,** which [refuses programs before 0.3](../old-programs.md). `test_older_clients.py` and `test_stored_data.py` show that.

## Still open: a host that trusts its memory

**Found by** a tester who tried to refute [the verdict that it has no fix](../no-fix.md).

With ECC an owner trusts its memory by default, and its workers verify no view. ECC does not see a stray write. So views show the changed bytes
until the scrub, or a call that copies, finds them. `--trust-memory no` ends that, but as the default it would end the local hit of 20 µs.

**Test.** `test_no_view_shows_a_stray_write_on_a_host_with_ecc` is expected to fail.
