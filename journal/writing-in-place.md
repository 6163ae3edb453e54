# Writing in place

**The problem.** Workers should be able to write a value without a copy. [The fix for a late DMA](bugs/27-stray-writes.md#a-late-dma) took that away: a slot became fresh pages, and its commit a copy.

No process can take back pages that a device has pinned, or tell reliably whether there are any. So `in_place` is a choice, and rests on the caller's word that its devices have finished. Stores by the processor need no such word.

## How it stays safe

- The buffer is a lone mapping of the room. It ends before the checksum is taken, and before an abort is sent.
- An owner takes back the slots of a client that has closed. A buffer in place therefore counts as a call that is still running, so the client has not closed until it is unmapped. That needed no change to the owner.
- A `commit_many` whose time has run out unmaps on another thread, but abandoned its rooms at once. So the buffer now answers for its room, and its end sends the abort (`client/attach/slot_buffer`).
- The owner checks the value again after 100 ms.

`slots_test.cc` fails without the second or the third.

## An array that outlives the commit

In Python that is the common case, since a variable lasts beyond its `with`. The array must not stay on the published bytes.

| Option | |
|---|---|
| Refuse the commit | A hash of the slot counts as such an array too, so ordinary code would fail. |
| Unmap it all the same | To print the array would end the process. |
| Put zeros there | It costs nothing, but a tensor that is read after its commit would silently be wrong. |
| **Put a copy there, in one `mremap`** | It behaves as any other slot does. A caller who deletes the array first pays nothing. |

## What it costs

`poolkv-bench copies`, in [the same runs](one-pass.md#what-each-change-gains): the worker's time on its cores for each value, in µs.

| | 4 KiB | 256 × 4 KiB | 256 KiB | 16 × 256 KiB | 1 MiB | 16 × 1 MiB | 8 MiB |
|---|---|---|---|---|---|---|---|
| The CRC32C alone | 1.2 | 0.2 | 11 | 11 | 43 | 41 | 286 |
| A commit in place, with its messages | 38 | 6.4 | 59 | 24 | 91 | 81 | 407 |
| **To reserve, produce and commit, in place** | 77 | 18 | 138 | 78 | 269 | 212 | 1,102 |
| The same in a slot that is copied | 119 | 20 | 380 | 235 | 895 | 825 | 1,610 |
| To produce in a buffer that is used again, and `put` | 83 | 2.1 | 146 | 49 | 250 | 189 | 1,013 |

A slot of 1 MiB costs a quarter to a third of one that is copied. But **the aim of 1.2 times the checksum is missed**: its commit alone takes twice that, and 1.4 times at 8 MiB.
Nor is it faster than a `put`. The checksum reads every byte anyway, and each slot needs a mapping of its own, in small pages, so that an overrun faults.
