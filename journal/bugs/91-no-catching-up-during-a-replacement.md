# Bug 91: the simulator cut a link before a group was whole

**Found by** the simulator, in one of 8,000 fresh seeds at 6f9748f. The mistake was its own.

**How it showed.** In seed 320003898 a master had not caught up 40 s after its restart, even after `poolkv recover`.

**The cause.** After the healing, the simulator cuts one link between masters, restarts one of them, and asks that the fleet go on, since every group keeps its majority.
Here one did not. The hasty operator had made the root forget a master with a lost disk, which a shard still counted among its three voters. With the restart of a second,
that shard needed [a census](../../spec/consensus.md#coming-back), which must hear the voter that was about to be promoted, and that was across the cut. To wait there is right. The tool says to see that the masters reach each other.

**The fix.** That step now begins once no group counts on a lost disk, and it is a failure if that does not come about. Groups may still be moving, as before, and its demands are the same.
With the link mended, the same seed recovers.

**The test.** That seed, in test_simulated_seeds.py. The system did not change.
