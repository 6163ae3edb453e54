# Bug 502: repairs from one slow holder crowd each other out

**Found by** a check of the core. With 26 owners and a holder at 100 Mbit/s, at most 5 of 24 pins were repaired in a minute. With one spare owner all were in 21 s.

**The cause, by reading.** Orders are bounded for each target, but not for each source, and go to another owner after 3 s while the first still pulls. Soon every pull outlasts its lease, and throws its bytes away.

**The fix.** A pull says that it is for a repair, and its source serves those in turn: 16 MiB at once, to eight owners unless the values are tiny, and no value to two. One that has had no turn in 2 s is declined.
A leader could not bound them, since 48 shards would still order 48 values.

**The cost.** A hint in format 12, and a repair's last `Done` is sent at once. A get that joins a repair's pull waits with it. The rate of drains was not measured.

**Tests.** `test_pins_are_repaired_from_a_holder_behind_a_slow_link` and `RepairsTest.ASourceSendsToFewTargetsAtOnceAndNoValueTwice`.
