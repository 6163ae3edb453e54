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
- The simulator used to mend a rotten local hit before judging it. Its workers now do as the calls that copy do.

**Tests.** `tests/regressions/test_stray_writes.py`.

**What stays.** A view is not verified, for the reason measured below. A late DMA into a slot that another worker fills in
place becomes part of its value. A worker that means harm can make its mapping writable again.

**Cost.** The layout of shared memory is version 9. A tiny value takes 4 KiB also in pools of 128 MiB or less. A process can
have 16,382 slots open by default. A host that relied on reserved huge pages must give them back as ordinary memory.
