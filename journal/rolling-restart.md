# Restarting a fleet under load

At SIGTERM a master hands over its groups, and an owner has its values moved away. With four hosts
putting, overwriting and getting 256 KiB values (one run, on a shared machine):

| Restarted | Stops in | Healthy again after | Longest call on the other hosts |
|---|---|---|---|
| Each of 3 masters | 0.02–0.04 s | 0.25 s | 12 ms |
| Each of 4 owners | 0.7 s, but 6.1 s for the last | 0.15 s | 40 ms |

The 6.1 s is two of the 3 s for which a leader then waited on a repair that had failed. A failed
repair is now reported.

`tests/cluster/upgrades/test_rolling_restart.py` restarts every node in turn, without a pause, under the main job.
It passed at load 1. At load 5, with 128 MiB pools, up to 0.04% of puts were refused, some on hosts
that were not restarting. There were two causes, and the first hid the second.

1. The replay's four threads each reserved up to half of their worker's budget. That refusal is
   right, so the test now has twice the workers with two threads each.
2. An owner called a large block hopeless after 100 ms without a place for it, on the belief that no
   put holds its bytes longer. After a failover or a fence, puts stay undecided for a second or more.
   It now waits 3 s while any put is pending.

Two runs of 50 s at load 5 then had no refusal, over 11 and 38 restarts. Restarts at that pace leave
no time to recover, though: the median restore waited 2.7 s and 0.27 s. With three such runs at once
on 16 busy cores, before the second fix, the load could not be carried at all.

## The guide, on three machines

Following `docs/operations.md` on three fresh VMs, with the package and systemd, failed at first: it
took each machine's name from `hostname`, which was the same on all three, and its address from
`hostname -I`, which listed another network first. The guide now asks for both. Its steps then gave a
healthy fleet, and its rolling restart took about a second a machine and kept every value.

## A drain that ended too soon

`poolkv drain` returned as soon as no record named the owner. A small drain can be over before the
owner's next heartbeat, so the owner did not know yet, and kept a copy of its workers' next put. The
tool now also waits for the owner to report that it is leaving.
