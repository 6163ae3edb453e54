# Repair in batches

Each shard had four repairs under way, so a fleet of any size had 192. That was too few for small values, and too many for real blocks, which all began at the same moment.

## What replaced it

Two walks of two laps each, one for pins and one for the rest, became one walk that fills a line for each purpose. A line is ordered by a table of last uses, of 256 KiB for each shard that a master leads.
No message is new. Orders that are given together share their frames, and their `Adopt`s share entries, so it also works in format 10.

A leader waits for the owner that it has drawn. To skip a busy one would send its share to full owners, and undo [bug 68](bugs/68-repairs-ignore-room.md).

## Small values

`bench/python/repair_rate.py`: 18 owners with 235,000 copies of 64 bytes each, on four cores of a quiet VM, in three runs.

| | From the kill | Of which a silent owner is left alone | The repair | Copies a second |
|---|---|---|---|---|
| Before (245c3e80) | 21.5, 22.3, 21.7 s | 3.5 s | 18.0, 18.8, 18.2 s | 13,000 |
| In batches | 12.5, 12.3, 12.8 s | 6.5 s, since pools are now kept | 6.0, 5.8, 6.3 s | 39,000 |

**That is three times as fast, and the aim was five.** It is now bound by cores. On three busy cores it was 37,000 a second against 6,700, with 64 µs of the owners' time and 16 of the masters' for each copy.
The owners' profile is flat: 40% is system calls, and the largest parts are a `send` and a `sendfile` for each value (17%), and the timer that looks over all open pulls (15%). One pull for many small values is the next step, and was not built.

On those three cores, four times the limits (64 values for an owner, 1,024 for a shard) was slower, 6.6 s against 3.2 for 100,000 copies, and ended in a wait for orders that had timed out.
Giving orders only once half of a shard's are done gained too little to tell from the noise.

### A second design: batches at the owner

Each shard's orders come about eight at a time and name 17 sources, so nearly every copy has its own sends and wake-ups. In c38bdc8e an idle owner lets small orders gather until the batch before them has arrived.
Owners with 50,000 to 58,000 copies were killed one after another in fleets of 20, with the rule switched on and off, on **two cores of a busy machine**:

| | Thousands of copies a second | The owners' time for each, µs |
|---|---|---|
| As it is | 15.6, 11.4, 10.9, 14.2 | 90, 129, 139, 103 |
| Orders gather | 22.3, 11.3, 19.7 | 60, 131, 70 |

Two runs of three gained about half, which would make 4.5 times of the 3. It was taken out again, since it was never timed on a quiet machine, and it also paces drains.

A trial that put tiny values into one `send` with their headers ended every owner, most likely because a link signs all of its outbox as frames. It has no figures. Sends are an eighth of the owners' time in that fleet, so it was not pursued.

## Real blocks

The fleet of [zones.md](zones.md). The others' p99 while copies are made, as a multiple of calm's, in three runs:

| | One owner killed | A zone killed | A zone stopped | The stopped zone's repair took |
|---|---|---|---|---|
| Before | 13, 16, 7.3 | 12, 15, 12 | 11, 15, 34 | 0.7 to 1.1 s |
| Batches of 512 KiB, rests of 16 times a batch's time, at most 50 ms | | | 2.0, 2.2, 2.4 | 1.6 to 2.0 s |
| And on the links of saves | 1.3, 1.9, 1.8 | 2.2, 2.0, 2.2 | 1.4, 1.4, 1.5 | 1.0 to 1.5 s |
| **256 KiB, 32 times, at most 100 ms** | not run | not run | 1.9, 1.1, 1.5 | 2.6 to 4.2 s |

The windows hold only 100 to 600 restores, and begin when a fifth of the copies are made, less half a second. The worst whole second was 2.1 to 2.4 times calm's with the last row, and 2.2 to 2.9 with the one before.

The links for repair are opened on demand, so every owner began with handshakes. Those of saves are open.

A rest in proportion to the work needs no figure for the hardware. Its price is a longer time with one copy, and a later readiness after a crash. An idle owner does not rest, and nor does a drain, which has a deadline.
Not built: a fixed rate, which fits one kind of machine; and a share of the host's own traffic, which would nearly stop under a light load.
