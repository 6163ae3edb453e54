# Programs before 0.3 are refused

**The problem.** Release 0.3 served clients and peers of 0.1 and 0.2. For that an owner verified views, took checksums, hid its index and charged budgets on their
behalf, and about 25 conditions waited for format 11 or 12. Four open bugs came only from this, and one was a wrong answer: [27](bugs/27-stray-writes.md), 664, 720 and 781.
Each cure had bred the next, since a released client cannot be changed.

| Option | |
|---|---|
| Go on serving them | A client of 0.1 takes hits before it speaks, and shares its field of the index with 0.2. To hide hits from one [broke the other](bugs/780-older-clients-lost-their-hits.md). |
| Raise `kOldestFormat` | Plain `encode()`, the opening of data links, and every stored file use it. |
| Raise the shared memory's layout version | A client of 0.1 would be told at once, but so would one of 0.3. |
| **A second constant, `kOldestPeerFormat`** | Stored data keeps every decoder. Links, workers and clients need format 12. |

The deletions were reckoned at 400 lines, by reading.

**A client of 0.1** reads the serving lease from a field that now never has an entry's epoch. So it asks, and its first message is no mark of a format. The owner hangs up,
and logs why. No reply can carry words, so the owner also refuses that pid's connections for three seconds, which can. A pid of another namespace is unknown, and there only the log tells.
A client of 0.2 reads the annex, and refuses by itself.

## Logs from before format 12

No owner may join such a fleet, so no order can be awaited. The root's leader commits [the usual decision](bugs/416-a-refused-finish.md) by itself.

| Rise | |
|---|---|
| To 13, always | Masters of a 0.3 fleet that never finished its upgrade would shut out all its owners in mid-roll. |
| To 12, and to 13 once every node is heard | This was built first. But one dead owner would keep the fleet at 12, where old values [are not compared](second-crc-migration.md). |
| **To 13, unless a node of 0.3 is heard** | Then to 12, and to 13 when the last has been upgraded. |

## A master of 0.3 under format 13

It keeps the decision, as an order that names nobody, and does not know it for one. So it never rises, and the next new leader does. But it reports the format that it shares with each node,
which is 12 for all. The tool believed the root's leader, and listed upgraded nodes as old. It now believes the newest program.

## What was to go, and stays

- **The age of `SOCKET.fresh`.** Release 0.2 ignores that file. Without the check, a stale one empties the pool and the disk that 0.2 has filled since, as `test_orders_to_be_fresh.py` shows.
- **The lock on a disk's folder.** It is the only one that 0.2 takes, so without it a new owner could open a disk that the old one is still closing.
- **Write leases of 0.2's clients.** A kept pool may still have such a worker.
- **The shapes of retired messages,** since formats 10 to 12 are recorded byte for byte.
