# Bug 27: one worker's stray write changed another's value

**How it showed.** A worker wrote to its slot after the commit. The next reservation had the same address, so the write
became part of another worker's value, under a valid checksum, on every host. An overrun changed saved and leased values,
and `restore_into` passed the changed bytes on.

**Cause.** Every worker mapped the whole pool writable, and no read on the owner's own host looked at a checksum.

**Fix.**

- The pool is mapped read-only. Each open slot gets a mapping of its own, between unused pages, which ends before the
  checksum is taken or the abort is sent (`client/attach/slot_mappings`). Its addresses then rest for 64 GiB of further slots.
- Footprints are whole pages, so that such a mapping holds no neighbour.
- The index and the owner's replies carry the checksum. The calls that copy out compare it, and report a bad copy to the
  owner, which rechecks and drops it. The calls that copy in compare the slot with its source after taking the checksum.
- Reserved huge pages (hugetlbfs) are no longer used. They cannot be mapped a page at a time, and a worker could punch a hole
  in them, after which the owner's next touch could be a SIGBUS. The pool still asks for transparent ones.
- The simulator's workers compare checksums and report damage, as the calls that copy do. A rotten hit is still mended and judged, as a view.

**Tests.** `tests/regressions/test_stray_writes.py`.

**What stays.** A view is not verified, for the reason measured below. A late DMA into a slot that another worker fills in
place becomes part of its value. A worker that means harm can make its mapping writable again.
The first two have tests that are expected to fail: `test_a_view_gives_no_damaged_value` and
`test_a_late_write_does_not_become_part_of_a_value_that_is_filled_in_place`.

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

The checksum alone, on one core, took 267 µs for 2 MiB that were in no cache, and 44 µs for 2 MiB that had just been read. For
256 KiB it took 33 and 4 µs. So a view of a block cannot be verified within the 20 µs of a local hit.
