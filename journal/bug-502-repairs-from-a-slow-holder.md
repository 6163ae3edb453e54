# Bug 502: repairs from one slow holder crowd each other out

**Found by** a tester of the core. With 26 owners and a holder at 100 Mbit/s, at most 5 of 24 pins were repaired in a minute. With one spare owner all were in 21 s.

**The cause, by reading.** Orders are bounded for each target, but not for each source, and go to another owner after 3 s while the first still pulls. Soon every pull outlasts its lease, and throws its bytes away.

**It is open**, and no fix has been tried. A source should serve only a few repairs at once, and an order should last while its pull makes headway.

**The test.** `test_pins_are_repaired_from_a_holder_behind_a_slow_link`.
