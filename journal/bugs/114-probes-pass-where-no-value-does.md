# Bug 114: the status was "Healthy." while no value passed a link

**Found by** a check of the core.

**How it showed.** Large packets to and from one owner were dropped, as where jumbo frames do not match. Every put and remote get on that host failed, and `poolkv wait` passed.

**The cause.** A probe had a few dozen bytes, and got through.

**The fix.** The probes that the status goes by, and their answers, are larger than a jumbo frame.

**The test.** `test_the_status_names_owners_between_which_large_packets_are_lost`.

**The cost.** Each owner sends about 36 KiB more a second, and each data link has a buffer of 10 KiB, not 4. The data links' version is 3. On such a path small values now fail too, behind the probes.

**Not chosen.** Reporting a peer from which pulls have failed. They also fail under load, and nothing would end the report until a value happened to pass.
