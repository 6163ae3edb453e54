# K48: the simulator's reads took a second after the loss of a zone

**Found by** the simulator with `--disks --zones`: seed 21060063 at e9a8a97a and 126bb4f3, and 21060048 and 777011 at 7ae8dece.

**The cause** was in the scene. It took the fleet for healed, though an owner still ran without a disk that had once been unusable. Such an owner makes room by leaving values to the other holders' disks.
For 1.5 s after the zone had gone, it left them to holders that the masters still called live. Each slow get was of such a value, with a vacancy and only dead holders, and rightly gave `Retry`: silence ends no value.

**The fix.** The scene's readers skip just the values that such an owner has left to the lost zone. Its limit is the same. At first the scene mended those disks beforehand, and so never lost a zone beside one.

**Not chosen.** To evict those values would make the gets quick, and bring back bug K2.

Seed 21060042 was [bug 646](646-a-hedge-to-a-silent-holder.md).
