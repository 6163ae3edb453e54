# Testing the disk

**The problem.** An earlier disk tier passed its simulator and its fault harness, and still gave three wrong answers. Its tests had no values
with equal checksums, and never put the masters on backups while owners had disks.

## In the simulator

`--disks` is a flag of its own, and draws no random number without it. So the other seeds replay exactly, which is a test in itself: the tier's first commit changed their
count of events, by two changes to owners without a disk that nobody had meant.

The simulated drive does the least that `Drive` promises. It reads the pool as late as it may, a sync covers no write that ends after the call, and a power loss keeps any part of the rest.
It also checks the core's side: no page is written while another operation has it.

An owner may give up a copy only if that very value was harmed on its disk. Scenes then ask for more, in a fleet that has healed:

| Scene | What must hold |
|---|---|
| All machines stop in order, under traffic | Each goes only with its last copies durable, and none of those is lost |
| All lose power | No value that was synced is lost |
| A value is deleted, every disk forgets that, and the masters go back to before it | No owner holds it again, however often it restarts |
| The masters go back, and most owners lose power | The labels alone keep the backups from electing |

Every switch of the tier, and of its restarts, fails some seed. What first looked like bugs there were these:

- **A loss with an intact row on a disk.** The row had been cleared, the power cut undid that, and a newer row with the same pages hid it. The owner had given that copy up before.
- **A drain that never ends.** It ends after 60 s. Its only target shared a machine with a holder that had shut down, and so had to wait for that one's repair.
- **A roll call that never ends**, in two seeds that had been founded anew and had then swapped in old disks. An owner resumes its disk's fleet until another one's root has a leader. The nemesis now gives
  a former fleet's disk to one owner at most. The stall itself was [fixed later](#a-former-fleets-disk-at-a-roll-call).

## On real processes

Every block of one size has the same CRC32C, page by page, so any mix of old and new pages would pass a CRC. Damage on a disk lies hidden until it is read, so "the fleet is whole again" no longer means
that it can lose another machine. Waiting for a lap of the scrub after each fault would take minutes. Instead one machine has all the bad luck of a run, and no loss is ever excused.

The first storm on full disks found [bug 335](bugs/335-a-slow-disk-taken-for-hung.md), which 2,000 seeds had not.

Three first demands were wrong, and were changed:

- **That 95% of the values outlast one machine's ailing disks.** 86% did. An owner without a working disk still takes repairs, and what it evicts ends for all holders. That costs hits, as promised, and the floor there is now a half.
- **That `if_absent` replaces a value only between a fault and the next full repair.** A save may be the first to read a bad copy, long after. It is now excused for that key alone, if a harmed owner has reported that copy.
- **That a storm heals with no order.** One put an old disk back after two masters of three had restarted, and its owners rightly waited for `poolkv reclaim-disks`. Storms now give that order, and the other scenarios still do not.

## A former fleet's disk at a roll call

Seed 7 of `--disks --kept-pools` stalled for good, at 4de9d1d9. After a new founding, both owners joined the new fleet and left their disks as they were. Then every machine restarted.
Each owner resumed its disk's fleet, and waited for the new root to have a leader. The masters did not count owners of another fleet, and so elected none. Seed 5025 of `--disks --zones` had shown the same stall.

A master now counts a member that knows another fleet only by its disk. That one is like an owner with no disk, which always counted, and it leaves the disk alone when it joins.
Our first fix (21bb4f94) also counted heirs with a kept pool. A former fleet's backups could then have been elected, and those pools lost, which is worse than a stall.

## Open

`--disks --zones` failed 4 of the 120 seeds from 5000, at f7447c9a. One was the stall above. None gives a wrong answer, and CI does not run that pair.

- **5027, 5033 and 5042: copies still share a zone**, 40 s after the other came back to an idle fleet. Read, and not proved: spreading spares a pool that is fuller than the holder's, and knows nothing of room on its disk.
