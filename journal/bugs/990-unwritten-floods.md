# Bug 990: a small disk evicted values within a quota before a flood's unwritten ones

**Found by** the simulator's `--disks --quotas`, in 2 of 40 fresh seeds and in seed 5, at c733d7cc. Release 0.3 charged no disk for unwritten values, and had no such evictions.

**The cause.** A disk's victim is its first row or the pool's first victim, whichever ranks higher. That comparison had two faults.

- The pool's first victim may have a row that is being written, or evicted already. It then cannot be asked for, and the flood's unwritten values behind it were never seen. The first row went instead, though its quota protected it (seed 5).
- It compared tiers, and not how far each namespace was over its quota. An owner's estimate can put a calm tenant just over, as it scales each copy that it gains. The pool still takes the flood first. The disk took the older value.

**The fix.** The comparison uses the pool's whole rank. A row waits while a victim that ranks higher is hidden in that way, which lasts for one write or one commit.

**The scene was wrong too.** It drew disks from 32 KiB, under quotas of 96 KiB. In seeds 121000019 and 121000037 the disk that evicted had 48 and 52 KiB, and a disk bounds what its owner holds.
With `--quotas`, disks now begin at 112 KiB, which is the quotas and the eighth that the manual asks for. The smallest pool has 192 KiB, so disks are still often the smaller. The checks are unchanged.

**Not done.** The root still counts room by the pools alone: in the status, in the limit of pins, and when it asks whether the quotas fit. Each owner refuses the pins that its disk could not write.

**The tests.** `AnUnwrittenFlood.*`, one for each fault.
