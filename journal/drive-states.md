# The states of a drive

**The problem.** Twelve tests of a drive's health fed four ranks of fitness and a note of lags. Any hiccup took a drive
out of the charge, and [100 puts could evict all that it had](bugs/1414-a-hiccup-empties-a-drive.md).

| Option | |
|---|---|
| Keep taking it out, and choose victims only from the others | A restart beside a slow drive still evicts the others' headroom and a pool's worth, and pins on those still stop all puts. Argued. |
| Lift the charge while any drive ails | A trial evicted 99 values for 100 puts. But a drive that fails each write would keep the charge lifted, and a stop would then need the masters. |
| Count it as lost at its third relapse | Three pauses of 2 s in a minute would then empty a drive that reads and syncs, which evicts as much as it holds. Argued. |
| **Lift the charge for 9 s of ailing in all, and then only take the drive out of service** | Chosen. It is *unreliable*: its rows stay, and are neither charged nor victims. |

The first bound was 10 s, which is also how long a drive rests after a failed write. The drive then came back into
service for a moment, and the disk evicted twice for the same puts: 52 values for 40. The budget in
`unequal_drives_test.cc` showed that.

Time counts against a drive only while another is fit. Otherwise a pause of the whole host would take drives out of
service one after the other, as each recovered.

The cost is that a slow drive's free pages are promised like any others. Once the other drives are full, the disk is
written only as fast as that one takes its share.

## Evictions that remain

Each has a test in `test_room_for_moves.py` that is expected to fail. None was built.

| Bug | Why it stands |
|---|---|
| K2: what one disk skips is evicted from the other too | To leave a vacancy has it repaired, and repairs write beyond the limit. Where all disks are slow that would add to their load. The leader would have to know that the other disk has this very value. |
| 704: a repair may evict though some owner has room | To wait for that owner sends a dead host's whole pool through one card, while every value in it lacks a copy. |
| 1276: a drain evicts if the only room stalls for over 3 s | A stalled owner looks like a dead one, so any wait must end. A longer one only moves the bound. |
