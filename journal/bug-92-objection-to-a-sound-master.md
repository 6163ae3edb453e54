# Bug 92: a former master said that owners had seen what it lacks

**Found by** the simulator, in one of 8,000 fresh seeds at 6f9748f.

**How it showed.** In seed 320007500 a master had just been removed, and its status named an owner as having seen what it lacks. That is how a restored backup shows.

**The cause.** A leader sends a former member nothing, and dismisses it only when it asks, some seconds later. Meanwhile the replica had no leader and lacked newer entries, which passed for a group that has stopped.

**The fix.** Only a voter's replica counts as stopped. `poolkv status` still says of a voter that is cut off that it lacks writes which owners have seen, as it does. It names those owners only while some group has no leader.

**The test.** That seed, in test_simulated_seeds.py. The fix costs nothing.
