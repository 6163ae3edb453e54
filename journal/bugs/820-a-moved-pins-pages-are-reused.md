# Bug 820: a power cut beside a large pin lost old pins

**Found by** a check, in the fix of [bug K5](K5-pins-in-one-tier.md), which caused it.

**How it showed.** Small pins had moved on the disk to make way for a large one, and the power failed as its first pages landed. Up to 6 of 60 were lost, also with two copies, since both holders move the same pins.

**The cause.** Once a pin's new row was durable, the old one's clear was queued, and its pages were free at once. After the cut the index had both rows. An heir keeps the older, whose pages had been overwritten.

**The fix.** A superseded row keeps its pages until a sync that began after its clear has succeeded. So whenever an heir finds two rows, the older is good.

**Not chosen.** An heir could keep both rows until one has passed its hash. But all of reclaiming takes a value to have one row.

**The tests.** `test_old_pins_outlast_a_power_cut_beside_a_large_one`; `TakesNoPagesOfARowThatAPowerCutCouldBringBack`, which catches `keep-moved-pages`.

**The cost.** One sync more before the room that pins have left can be used.

**Since then** [nothing on a disk moves](../tails-and-charges.md), and that fix has gone with its cause.
