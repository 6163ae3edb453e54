# Bug 92: a former master said that owners had seen what it lacks

**Found by** the simulator, in one of 8,000 fresh seeds at 6f9748f.

**How it showed.** In seed 320007500 a master had just been removed, and its status named an owner as having seen what it lacks. That is how a restored backup shows.

**The cause.** A leader sends a former member nothing, and dismisses it only when it asks, some seconds later. Meanwhile the replica had no leader and lacked newer entries, which passed for a group that has stopped.

**The fix.** Only a voter's replica counts as stopped.

**What that missed.** The independent check then saw `poolkv status` name every owner against a voter that only lagged, while its group waited for a lost disk. The tool named them whenever any group had no leader.
It now does so only against a leader, or if in some group every voter that answers lacks what has been seen. It still says of a voter that lags that it lacks writes, as it does.

**The tests.** That seed, in test_simulated_seeds.py, and `FleetStatus.NamesNoOwnerForHavingSeenWhatOnlySomeVotersLack`. The fixes cost nothing.
