# Snapshots that copy no pages, and consensus that waits for none

**The problem.** A snapshot shared the table's pages, and the table copied each page, about 5 KB, at its first change afterwards. It did so even when the
snapshot had long been written. To take the snapshot, the consensus thread first waited for all applying, and then touched every page to count a reference.
It also waited for applying before each message to a follower. And a reader that takes no lock cannot have its pages replaced at nearly every change.

## The options

| | | |
|---|---|---|
| Copy a page only while a snapshot has yet to read it | A small change | A slow follower's stream still doubles the shard's memory. Not built. |
| Write the live pages, and end with the old records of those that changed | Tried in a rough trial | The file's format changes, and pages that split meanwhile need rules of their own |
| **Write the live pages, with the old records put back** | The file is the same, byte for byte | Kept |

Before the writer overwrites a slot of a page that has not been read, it gives the snapshot that slot's record, once. A page that is replaced, as at a split, is
handed over instead of freed. So a snapshot keeps at most what the table held, and usually a few hundred records. Each page has a lock of its own for this.
With one lock for all, a reader that had lost its core would have held up every change.

The copying had a side effect: it cut each page back to its size. Without it a page would stay as large as it had ever been, and the number of its records
wanders by a sixth. So a page is now cut back once it has 20 free slots, which by our estimate is after a hundred changes.

Consensus no longer waits. A leader lowers the commit index in what it sends to the last entry that it has carried out, and a snapshot becomes ready when
the writer reaches it. Only a change of members still waits, since a follower that has one must know that the one before is committed.

## What it gains by itself

600 owners at half the rate, five masters, 17 million keys, 8 s, on 32 cores. The host took six cores during a third run of the new code, which is left out of
this table: it lost 361 leases. Lanes were in neither.

| | Before (245c3e80) | After (0541170c) |
|---|---|---|
| Cores of the apply threads | 2.32, 2.31, 2.37 | 2.51, 2.40 |
| Of the consensus threads | 2.67, 2.70, 2.79 | 2.57, 2.69 |
| Bytes for each key and replica | 118, 118, 117 | 117, 116 |
| A lookup's p99, ms | 88, 62, 64 | 72, 55 |
| Seconds to fill | 31, 28, 27 | 28, 24 |

**We expected the apply threads to gain, and they did not.** A shard's turn for a snapshot comes only once in some tens of changes to each page, so the copies were
a small part of their work, and some work moved to them from the consensus thread. The gain is in what can no longer happen, and in making room for lanes.

## A race that ThreadSanitizer found

The table knew its readers by `weak_ptr`, and took no lock for one that had expired. That is a relaxed load, so nothing ordered a later change after the reader's last read. It showed in `test_control.py`,
about once in five runs. A reader now closes its view with an atomic store. A unit test could not show it, since the window is only as long as the view's destructor.
