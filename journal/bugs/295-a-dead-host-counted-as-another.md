# Bug 295: a dead host counted as one of the others

**Found by** the first whole run of a replay that kills a zone. The other hosts' p99 was 14 s, and all of the slowest restores were on the zone's second host.

The benchmark left out the hosts whose faults had the same time. But it notes when each is carried out, so no two ever had. It now goes by when they were due.

**Test.** `Replay.HostsThatFailTogetherAreNoneOfTheOthers`.
