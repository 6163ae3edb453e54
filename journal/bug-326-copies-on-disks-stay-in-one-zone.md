# Bug 326: copies on disks stay in one zone (open)

**How it showed.** With `--disks --zones`, 6 seeds of 100 from 21060000 failed. A zone had been lost and had come back, and 40 s later some value still had copies that shared a zone. No answer was wrong, and no
value was short of copies.

**The cause.** `RepairTargets::suits` moves a copy apart only to an owner whose pool has room, or is no fuller than the holder's. Otherwise each move would evict another value. With that condition taken out, all six
seeds pass. It goes by the pools alone, though a full pool evicts nothing while its disk has room.

**What would mend it.** An owner with a working disk could report how full that is. `Fill::saved` also orders the drains, so it cannot simply change its meaning. Neither that nor a new field has been tried.
