# Copies that no peer can reach

## The problem

Leases go over the masters' network, and values over another. An owner with a dead data card kept its leases, so [its copies counted](bugs/902-a-dead-data-card.md). A rule must find that owner, and 40 behind a switch that still reach each other. It must not move a copy for one reader's bad link, or for a network in halves.

## The options

| Option | Why not |
|---|---|
| Readers report failed pulls to the shards | One bad reader accuses everybody. A vote needs state for each pair, and an idle pin is never read. |
| The root joins the neighbours' probes, which it already gets | Owners of a rack start together and are each other's neighbours, so 38 of the 40 look well. It also takes a command and a change of the roster. |
| Each owner probes all others | 599 probes of 9 KiB in each round, for ever |
| A fixed panel of 8 | In halves, 3.5% of the owners find at most one of theirs, and stay wrong. |
| **Each owner samples the fleet, and judges only itself** | |

## The choice

Every 2 s an owner probes one random holder on another machine. After a round in which under a quarter answered, it probes a fresh 64. After three such rounds it sets one bit in its renewals, and one good round clears it. Nothing is committed.

| An owner reaches | A round of 64 fails (binomial) | So it is |
|---|---|---|
| Half | 1 in 80,000, and two must in a row | Not cut off |
| A fifth | 4 in 5 | Cut off on and off, and seldom for the minute that repair waits |
| 40 of 600 | All but 1 in 400,000 | Cut off |

A sample of 32 was the first idea. At a tenth of the fleet it passes 1 round in 85, which would begin the minute anew for 30% of those owners.

A shard's leader puts such an owner among the stranded, with those whose disks do not read. So its copies count as missing at once, and move after a minute, at the usual 256 orders to a shard. It takes no repairs. No order is given for a value whose holders are all cut off or away, and nothing is lost, fenced or vacated. If the whole network fails, all are cut off and nothing moves.

## The cost

A sound fleet sends 9 KiB more each way, for each owner and round. One that is cut off sends 576 KiB in vain. A repair into a full pool evicts the coldest values there, as it does for a dead host. An owner that can be dialled but cannot dial is cut off too, and its copies move though they could be read.
