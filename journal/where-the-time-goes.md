# Where the time goes on 600 hosts

**The question.** Do 600 real owners with default settings (TLS, sealed links, mirrors) and small pools start, serve the
main job with every byte verified, and ride out the loss of a master and of a tenth of the hosts, and their return? And
where does the time go?

One machine cannot say. No fleet of over 100 owners has run there with TLS, since their handshakes fill its cores, and
600 owners keep over a million links. So this takes a machine for each owner and each master, with one core for a host.

A rehearsal on 20 hosts showed what the machines can carry. Their network is tunnelled through their own cores: TCP moves
about 117 MB/s, and a bare round trip takes 2 ms at the median and 50 at the p99. So the blocks are a sixteenth of the real size.

**The answer is yes.** No block of 70 million was wrong, and no daemon ended by itself. No fault doubled the other hosts'
p99 over its phase: the most was 1.8 times calm's. A typical restore takes twice its limit. What gives first is one shard, which
holds half of all values. [Three later runs](#three-runs-of-04) are of 0.4 as it stands, and in one of them a fault's p99 was 2.8 times calm's.

## The fleet

`python3 -m bench.fleet` ran it, at the first build of 0.4 with mirrors and sealed links. Each figure is from one run.
[A second fleet](#with-runs) had runs.

| | |
|---|---|
| Machines | 600 were not to be had. So **600 owners shared 210 VMs**, two or three on each, with a core for each owner. Five masters had a VM of 8 cores each. |
| Owners | Default settings, pools of 96 MiB, ten zones, no keepers. Owners that share a VM share its zone. |
| Load | `chat` with copies, at a twentieth of the target's rate: 5,900 restores and 15,000 puts a second, in blocks of 16 to 512 KiB. Each restore begins with a `match`. |
| Links | With all sending at once, TCP gave an owner 44 MB/s, and under 19 for a tenth of them. |
| Cores | The fastest hashed 2.4 times as fast as the slowest. The hypervisors took 16% of their time, and up to 63%. |

**A restore's limit** is two median bare round trips, to look up and to fetch, and its remote bytes at 44 MB/s. The round
trips are UDP echoes between all hosts, during the same phase. The limit leaves their tail out, so the table gives that too.

## Requests

Each pair is the p50 and the p99 in ms, from when a request was due, on the hosts that the fault did not strike.
*Sound* hosts lost under a tenth of their time to the hypervisor, which about half did.

| Phase | Restore | On sound hosts | Limit | Bare round trip | Save | Byte hits | Reads by masters | Puts refused |
|---|---|---|---|---|---|---|---|---|
| Fill | 28, 309 | 21, 147 | 9, 40 | 4.1, 66 | 67, 693 | 75% | 25% | 0 |
| **Calm** | **29, 501** | **22, 137** | **14, 55** | 4.1, 110 | 77, 649 | 81% | 19% | 0.03% |
| A master is killed | 24, 430 | 19, 126 | 13, 63 | 3.9, 104 | 79, 546 | 80% | 13% | 0.04% |
| It returns | 23, 343 | 18, 116 | 13, 67 | 3.9, 85 | 74, 495 | 80% | 8% | 0.18% |
| A zone of 60 is killed | 18, 569 | 13, 119 | 11, 67 | 3.7, 139 | 67, 413 | 77% | 6% | 0.34% |
| It returns, empty | 21, 435 | 16, 108 | 12, 69 | 4.0, 101 | 74, 428 | 78% | 8% | 0.26% |
| *Another run:* 400 hosts, calm | 27, 255 | 22, 98 | 9, 56 | 3.3, 48 | 76, 302 | 72% | 46% | 0 |
| 200 more join at once, without workers | 27, 284 | 23, 102 | 8, 66 | 3.4, 58 | 80, 377 | 70% | 29% | 0.01% |
| *Another run:* calm | | 27, 150 | | | | 81% | | 0 on sound hosts |
| A master is cut off | | 24, 172 | | | | 80% | | 0 |
| A zone of 60 is cut off | | 19, 183 | | | | 77% | | 0 |
| It is connected again | | 20, 138 | | | | 78% | | 0 |

An ideal LRU hits 81%, and 35% of the hits were local. In the first run 587 of the other hosts' 900,000 restores failed.
In the worst 1.5 s after the zone was cut off, the p99 was 2.2 times calm's.

| Calm, mean ms | In all | Waiting to start | `match` | Between worker and owner | Lookup | Connecting | Transfer | Copy |
|---|---|---|---|---|---|---|---|---|
| A typical restore, of 0.6 MiB | 29 | 0.4 | 11 | 0.6 | 9 | 0.2 | 11 | 0.0 |
| The slowest 1% | 2,400 | 1,500 | 175 | 59 | 309 | 122 | 370 | 0.6 |
| The slowest 1% on sound hosts, in the third run | 221 | 1 | 17 | 3 | 27 | 44 | 144 | |

The lookup, of the blocks beyond the `match`, overlaps the transfer. **A save takes 19 bare round trips**, where its copy,
its commit and its mirror need about six. Saves report no phases, so the rest is not split.

## Phases

| Seconds until | Half | 90% | The last | Limit |
|---|---|---|---|---|
| The masters are ready, when all machines start at once | 0.9 | | 0.9 | An election |
| The owners are ready | 2.3 | 3.1 | 3.5 | About 1: that, and 600 handshakes on each master |
| A pool is 90% full, from the job's start | 30 | 33 | 62, and three never | The load sets it |
| A master that was killed is ready again | | | 2.2 | |
| A zone's copies are repaired, of an estimated 82,000 | 9 | 22 | 42 | 6.5 of waiting, and 0.3 at TCP's rate |
| The returned owners are ready | 11.5 | 11.6 | 11.7 | They served within 1 s, and waited for that repair. |
| 200 new owners are ready | 1.9 | 2.2 | 2.3 | |
| A host's last bad request after each fault | 0 | 0 | The phase's end | |

A bad request failed, was refused, or took five times calm's p99. After each fault, nine hosts in ten had none, and the
last had them in calm too. The returned hosts themselves needed 8 s to work off their backlog, and then had 2.3 times the others' p99.

## The machines' time

| Share of the cores, calm | Daemon | Workers | Sending: the tunnel and interrupts | Disk | Stolen | Meters | Idle |
|---|---|---|---|---|---|---|---|
| The faster half of the hosts | 12% | 1% | 18% | 0 | 5% | 2% | 63% |
| All hosts | 14% | 2% | 17% | 0 | 16% | 2% | 50% |
| The slowest tenth | 18% | 2% | 11% | 0 | **43%** | 2% | 24% |
| Masters | 15% | | 20% | 1% | 15% | | 49% |

**The hosts mostly wait**, for two round trips of lookups and then for the bytes. **The last are last because their
machines are slower:** the five slowest lost 62% of their time, and had up to four threads waiting for each core. They are
no more often mirrors than the rest.

A master spends 0.5 cores on links, 0.3 on consensus, 0.2 on writers and 0.1 on its log. The owners send 41,000 frames a
second, and 20,000 when idle, since each renews its leases with every master five times a second.

**Wrong guess: that handshakes make a return costly.** An owner ends with 3,500 links, at about 2 ms each, and they are
half of its work for the first 100 s. But that is 7% of its own core. They only filled a machine that all owners shared.

## Pushing it

| | Restore | On sound hosts | Save | Byte hits | Reads by masters | Puts refused | The busiest mirror's questions a second |
|---|---|---|---|---|---|---|---|
| Calm | 25, 312 | 20, 119 | 82, 416 | 81% | 20% | 0 | 7,200, and the median one's 85 |
| All 600 restore one new prefix of 2 MiB at once; limit 64 | 136, 380 | 119, 279 | | 100% | 27% | | |
| Twice the load | 33, 594 | 27, 493 | 105, 877 | 72% of 76 | 24% | 0 | 15,800 |
| 4 times | 133, 2,310 | 115, 826 | 2,250, 9,600 | 27% | 37% | **82%** | 27,100 |
| 8 times | 3,630, 5,320 | 2,930, 5,230 | 863, 6,220 | 15% | 60% | 92% | 29,600 |
| Calm again | 30, 274 | 26, 138 | 92, 1,020 | 71% of 75 | 47% | 5%, nearly all in its first 6 s | |

**One shard holds 51% of the values, and three hold 76%.** `chat`'s busiest prompt has two blocks, and blocks 1 to 15
[share a tag](tags.md#where-runs-begin). So most conversations lie in their prompt's shard, however many shards there are.
Eight hosts never showed it, and `control` has no common prompt. That shard's leader takes half of the saves, and its two
mirrors two fifths of the questions. It also sets the pace of a repair, with 256 orders at a time.

In the overload the masters used 16% of their cores, and sent 74,000 to 80,000 packets a second, about
[what their tunnels carry](full-rate.md#on-separate-machines). Leaders moved 33 times. Saves went on at 16,000 to 19,000 puts a second.

## Beside memcached

Forty-eight hosts of one core each had twice that load, with no `match`. The two stores ran in turn, with three seeds, and
were timed for 50 s. Both encrypt. TCP gave a host about 90 MB/s.

| Each run | Restore | Save | Bare round trip | Byte hits; the ideal's are 81, 84, 81% | Cores of daemons and workers |
|---|---|---|---|---|---|
| poolkv, two copies | 9, 87; 13, 129; 12, 109 | 20, 163; 30, 225; 25, 188 | 2.2, 26; 2.5, 40; 2.6, 31 | 80, 84, 81% | 5.1 to 5.4, and 2.4 for masters |
| memcached, one copy | 33, 300; 5,100, 6,200; 1,100, 5,400 | 11, 160; 17, 1,100; 24, 740 | 2.9, 54; 2.9, 62; 4.0, 95 | 53, 44, 51% | 4.9 to 5.9 |

memcached has no local hits, against poolkv's 37%, so the servers with the busiest prompt's blocks send them to everybody.
In the last two runs the busiest had no idle time left. **That flatters poolkv**, since a real card would carry this load. So
do the hits: memcached had only 48 MiB a server, of which each size class most likely kept pages for itself.

## With runs

**The question.** Do [runs](committing-runs.md) move the knee? And is it the busy shard that sets it, or the tunnels' packets?

**Runs do not move it, and the busy shard sets it.** A save in `chat` has two or three blocks, so there is little to join. With
the values spread over the shards, the same fleet saves 1.7 to 2 times as many puts in an overload. Then all tunnels are full.

This was a second fleet of the same shape, with runs and the packed table. Its machines were faster, and lost 7% of their time,
so **its waits do not compare with the first's**. TCP gave an owner 32 MB/s.

| Phase | Restore | On sound hosts | Limit | Bare round trip | Save | Byte hits | Reads by masters | Puts refused |
|---|---|---|---|---|---|---|---|---|
| Fill | 22, 206 | 21, 91 | 6, 48 | 2.0, 41 | 38, 391 | 75% | 55% | 0 |
| **Calm** | **18, 179** | **17, 74** | **11, 69** | 1.9, 36 | 27, 180 | 81% | 47% | 0 |
| A master is killed | 21, 197 | 19, 104 | 11, 80 | 2.0, 39 | 35, 268 | 80% | 45% | 0 |
| It returns | 14, 130 | 13, 68 | 10, 85 | 1.9, 30 | 28, 312 | 80% | 19% | 0.04% |
| A zone of 60 is killed | 14, 181 | 13, 64 | 9, 86 | 1.9, 47 | 26, 179 | 77% | 16% | 0 |
| It returns, empty | 15, 323 | 14, 60 | 9, 87 | 2.0, 77 | 22, 194 | 78% | 32% | 0.10% |
| *Another run:* 400 hosts, calm | 10, 168 | 8, 56 | | 2, 36 | 27, 178 | 72% | 5% | 0 |
| 200 more join at once, with their workers | 20, 205 | 18, 84 | | 2, 45 | 35, 665 | 77% | 25% | 0 |

| Seconds until | Half | 90% | The last |
|---|---|---|---|
| The owners are ready | 3.9 | 4.1 | 4.2 |
| A pool is 90% full | 30 | 32 | 96 |
| A zone's copies are repaired | 9 | 17 | 33 |
| The returned owners are ready | 2.7 | 2.8 | 2.9 |
| 200 new owners are ready | 1.5 | 1.6 | 1.6 |

A typical restore spent 9 ms in its `match`, and then 6 in a lookup and 5 in the transfer. The hosts computed for 12% of their
time, sent for 17% and were idle for 63%. The slowest tenth lost 34% to their hypervisors. A save took 14 bare round trips.

These three ran in turn on that fleet, **once each**, and with no `match`. The last is a trial in which a chain's tags
change at every power of two up to 64. That suits a prompt of two blocks, and so shows what the busy shard costs. It is no cure.

| | Before runs | With runs | With runs, and spread |
|---|---|---|---|
| Values on the fullest mirror | 51% | 51% | 4% |
| Calm: restore | 10, 170 | 12, 165 | 12, 189 |
| Calm: save; puts refused | 48, 1,810; 8.5% | 53, 1,560; 1.5% | 34, 526; 0 |
| One new prefix for all | 103, 305 | 96, 259 | 160, 1,020 |
| Twice the load: restore | 16, 237 | 14, 192 | 14, **3,600** |
| Twice the load: save; puts refused | 85, 323; 0 | 36, 369; 0 | 678, 4,370; 11% |
| 4 times: thousands of puts saved a second; refused | 47; 69% | 43; 71% | **72**; 28% |
| 8 times: the same | 54; 88% | 40; 91% | **79**; 76% |
| 8 times: restore | 46, 3,550 | 72, 1,190 | 67, 5,180 |
| 8 times: thousands of packets a second, from the least and the most busy master | 37, 125 | 36, 143 | 91, 110 |
| 8 times: the masters' cores, of 40 | 6.4 | 6.1 | 7.5 |

The knee is higher than in the first fleet also before runs, so that gain is the machines', and the missing `match`'s.
Whether runs save fewer puts in an overload, or the hypervisors took more, one run cannot say.

## Three runs of 0.4

**The question.** Each figure above is from one run of an unfinished build. Do 600 owners of the finished one give right answers through the
same faults, three times, and does the share of reads by masters follow the busiest mirrors' machines there too?

**No block of 29 million was wrong, and no daemon ended by itself.** In calm a typical restore takes 1.5 to 2.7 times its limit, and the p99 3 to 7
times. On sound hosts the p99 is within twice its limit. Reads by masters were 5 to 21% in calm, and highest in the run whose busy shard had the slowest mirror.

This is `5f150f8e`, with seeds 1, 2 and 3 in turn on one fleet of 200 VMs with three owners each, and five masters as before. They were other machines
than the second fleet's, so **the waits do not compare with its**. TCP gave an owner 45 to 48 MB/s, and a tenth of them under 19 to 25. The fastest core hashed
1.8 to 2.4 times as fast as the slowest. Five hosts in six or more were sound. The command was
`python3 -m bench.fleet ROLE INDEX --plan=faults --pool=96MiB --shrink=16 --replay-flags=--lookups=always`.

| Phase | Run | Restore | On sound hosts | Limit | Bare round trip | Save | Byte hits | Reads by masters | Puts refused |
|---|---|---|---|---|---|---|---|---|---|
| Fill | 1 | 35, 211 | 33, 119 | 7, 37 | 2.9, 41 | 59, 330 | 75% | 31.5% | 0 |
| | 2 | 22, 164 | 20, 86 | 8, 38 | 2.6, 40 | 50, 288 | 82% | 16.9% | 0 |
| | 3 | 19, 117 | 18, 78 | 7, 35 | 2.6, 27 | 44, 233 | 76% | 11.0% | 0 |
| **Calm** | 1 | **29, 218** | 27, 96 | 11, 52 | 2.8, 48 | 50, 310 | 81% | 20.6% | 0 |
| | 2 | **20, 166** | 19, 91 | 13, 53 | 2.7, 36 | 51, 869 | 85% | 4.8% | 0.01% |
| | 3 | **19, 358** | 18, 98 | 10, 50 | 2.6, 90 | 35, 434 | 82% | 9.8% | 0 |
| A master is killed | 1 | 27, 238 | 25, 140 | 10, 60 | 2.8, 42 | 73, 1,180 | 80% | 12.4% | 0 |
| | 2 | 21, 122 | 20, 90 | 12, 60 | 2.7, 30 | 63, 408 | 84% | 6.2% | 0 |
| | 3 | 22, 402 | 20, 147 | 10, 57 | 2.8, 92 | 47, 1,050 | 81% | 14.4% | 0 |
| It returns | 1 | 25, 151 | 24, 96 | 10, 64 | 2.8, 32 | 58, 1,030 | 79% | 11.8% | 0.05% |
| | 2 | 20, 136 | 19, 76 | 12, 63 | 2.7, 36 | 44, 255 | 83% | 8.6% | 0.05% |
| | 3 | 18, 271 | 17, 85 | 10, 61 | 2.8, 78 | 47, 776 | 80% | 4.7% | 0.05% |
| A zone of 60 is killed | 1 | 15, 125 | 14, 75 | 9, 64 | 2.5, 34 | 41, 178 | 77% | 6.2% | 0 |
| | 2 | 16, 143 | 15, 73 | 11, 65 | 2.6, 42 | 42, 179 | 81% | 6.3% | 0 |
| | 3 | 16, 992 | 14, 99 | 9, 61 | 2.8, 144 | 46, 951 | 77% | 3.3% | 0.25% |
| It returns, empty | 1 | 15, 213 | 14, 69 | 9, 65 | 2.6, 57 | 40, 256 | 78% | 6.3% | 0.01% |
| | 2 | 15, 171 | 14, 64 | 11, 65 | 2.5, 46 | 38, 205 | 82% | 7.5% | 0 |
| | 3 | 18, 344 | 16, 87 | 10, 62 | 2.9, 88 | 49, 610 | 78% | 6.0% | 0.16% |

An ideal LRU hits 81, 84 and 81%. The 0.05% in "It returns" are requests that the zone had under way when it was killed, and so are 103 restores that failed then.
Every other failed restore or refused put after the fill was on a host that was not sound, and on six at most. **The worst phase was run 3's loss of a zone**, with 2.8 times its
calm p99 and 0.25% refused, against aims of 1.25 and 0.1%. The hypervisors took more then, and on sound hosts the p99 was calm's. A master's loss made the p99 on sound hosts
1.0 to 1.5 times calm's. The returned hosts' own p99 was 2.2 to 2.9 s, with their backlog.

| Calm, mean ms, in the three runs | In all | Waiting to start | `match` | Between worker and owner | Lookup | Connecting | Transfer |
|---|---|---|---|---|---|---|---|
| A typical restore, of 0.7 MiB | 29; 20; 19 | 0.2 | 12; 8; 7 | 0.3 | 10; 7; 7 | 0.1 | 11; 9; 8 |
| The slowest 1% | 385; 422; 794 | 11; 55; 127 | 76; 82; 130 | 24; 24; 42 | 131; 124; 242 | 47; 40; 112 | 159; 157; 262 |

| Seconds until, in the three runs | Half | 90% | The last |
|---|---|---|---|
| The masters are ready | 0.9; 0.8; 0.7 | | 1.0; 1.0; 0.9 |
| The owners are ready | 3.1; 4.9; 4.0 | 4.3; 5.0; 4.4 | 6.3; 5.1; 5.1 |
| A pool is 90% full | 30; 31; 30 | 33; 32; 32 | 71; 115, and two never; 66, and one never |
| A master that was killed is ready again | | | 2.4; 4.8; 2.9 |
| A host's last bad request after a master's loss | 0 | 3.4; 0; 0 | 15; 13; 22 |
| The same after a zone's | 0 | 0 | 32; 28; 35 |
| A zone's copies are repaired, to within 3 s | | | 25; 28; 40 |
| The returned owners are ready | 1.5; 1.4; 9.8 | 1.5; 1.5; 9.9 | 1.6; 1.6; 10, when the repair ended |

| Share of the cores, calm, over the three runs | Daemon | Workers | Sending | Disk | Stolen | Meters | Idle |
|---|---|---|---|---|---|---|---|
| The faster half of the hosts | 10 to 11% | 1% | 20% | 0 | 1% | 1% | 65 to 66% |
| All hosts | 11 to 12% | 1% | 21% | 0 | 4 to 5% | 2% | 59 to 61% |
| The slowest tenth | 16 to 17% | 2% | 19 to 20% | 0 | **22 to 28%** | 2% | 32 to 38% |
| Masters | 16% | | 21 to 25% | 4% | 14, 6 and 2% | | 45 to 54% |

**The hosts mostly wait**: two fifths of a typical restore is its `match`, and the rest is the bytes, beside a second lookup. **The last are last because their machines are slower.** Of calm's slowest 1%
of restores, 86 to 95% were on the 57 to 102 hosts that were not sound. Each run's three slowest hosts lost 48 to 64% of their time, and none was a mirror.

| Calm | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Late questions; reads by masters | 15%; 21% | 5%; 5% | 9%; 10% |
| The bare round trips of the mirrors with over 6,000 questions a second | 3.7, 33 and **11, 49** | 6.2, 33; only one had so many | 5.9, 44 and 3.5, 46 |

## What stands in the way

- **A common prompt fills one shard.** Any rule that goes by a run's first block leaves the rest of that run, in every
  conversation, in its prompt's shard. With a prompt of 70 blocks and answers of 5, that is all of them under both rules. And
  `chain_keys` is released, and must give the same keys for good. So one shard has to carry half of a fleet's puts and questions.
- **Far more than 1% of reads need a master:** 5 to 47% in calm. A miss needs both mirrors, and that shard's are late, since their
  machines are. [A wait that is long enough](late-mirrors.md) makes the restores' p99 a third to seven tenths longer, so the rule stays.
- **Up to 8.5% of puts were refused in calm**, in two runs of twelve, against an aim of 0.1%. Each time, a master was losing 55% of its cores to the
  hypervisor, the slowest saves took over 2 s, and most hosts then had theirs refused at once, for 1 s in one run and over 5 s in the other. Likewise a master that lost
  60% for 15 s kept its ten shards for most of that time. The records do not say which master led the busy shard. Smaller shares are from single starved hosts.
- **Once, new prompts stalled most hosts.** In the first 4 s of the trial's phase at twice the load, 19,500 restores on 358 hosts took over a second. They
  waited behind one relay without bytes, until its limit of 4 s, [most likely in a cycle](fan-out.md#a-cycle-on-600-hosts). That has [since been cured](bugs/N8-relays-in-a-circle.md).
- **The machines.** Their links and their stolen time set the p99 here, so these runs cannot show a restore under 1 ms.
