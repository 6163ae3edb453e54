# Bug 326: copies on disks stay in one zone

**How it showed.** With `--disks --zones`, 6 seeds of 100 from 21060000 failed. A zone had been lost and had come back, and 40 s later some value still had copies that shared a zone. No answer was wrong, and no
value was short of copies.

**The cause.** `RepairTargets::suits` moves a copy apart only to an owner whose pool has room, or is no fuller than the holder's. Otherwise each move would evict another value. With that condition taken out, all six
seeds pass. It goes by the pools alone, though a full pool evicts nothing while its disk has room.

**The fix.** In format 12 renewals tell the room on a sound disk, and that counts too. Test: `test_simulated_copies_on_disks_are_moved_apart_once_their_zone_is_back`.
