# What the fixes cost

Reviews of 3b8f549 found 54 bugs, and reviews of their fixes found more. Wherever a right answer cost speed or availability, we kept the fix.
This page sums that up. Each bug's file in [the journal](README.md) has the details.

## Formats

The wire is version 10, the masters' disk 7 and the shared memory 9. **This release does not run beside any earlier one**, and after 188be4a or earlier needs a new founding. After 3b8f549 it needs new clients too.
Every engine's keys have changed too, and [LMCache](../docs/using/lmcache.md) needs another connector.

## The main job

3b8f549 and 03f0ea8, which has the earlier fixes, ran in turn, four times each after a warm-up, on one machine with 32 cores:

```
poolkv-bench replay --workload chat --owners 8 --pool 1GiB --workers 24 --duration 10 --load 4 [--store poolkv-copies]
```

| | | Restore p50, ms | p99 | Save p99, ms | GB a core-second |
|---|---|---|---|---|---|
| Views | 3b8f549 | 1.9, 1.5, 1.3, 1.2 | 12.4, 8.3, 7.4, 6.1 | 17, 11, 12, 9 | 0.72, 0.76, 0.80, 0.92 |
| | 03f0ea8 | 2.1, 1.6, 1.2, 1.3 | **16.5**, 11.9, 7.9, 7.9 | **28**, 20, 15, 14 | 0.60, 0.64, 0.76, 0.77 |
| Copies | 3b8f549 | 2.9, 2.1, 1.6, 1.5 | **18.8**, 13.7, 7.6, 8.2 | **29**, 21, 11, 10 | 0.58, 0.61, 0.73, 0.78 |
| | 03f0ea8 | 2.3, 2.5, 2.0, 1.9 | 15.4, 13.3, 10.8, 9.8 | 22, 20, 14, 14 | 0.58, 0.58, 0.63, 0.65 |

No answer was wrong, no put was refused, byte hits were within 0.2% of an ideal LRU's, and 61 to 62% of the views' hits were local.
The earlier runs of both versions had to wait for the host's cores, and in the warm-ups the restores' p99 was 22 to 215 ms.
In the last two runs of each, which hardly waited, the fixes cost about an eighth of the bytes that a core moves, and a save's p99 was a third longer.

With more of the fixes, at 674afee, the views ran again, three times each. The first and last runs of 3b8f549 waited for the host's cores, as did the last of 674afee.

| Views | Restore p50, ms | p99 | Save p50, ms | p99 | GB a core-second |
|---|---|---|---|---|---|
| 3b8f549 | 1.3, 1.3, 1.7 | 17.5, 8.4, 10.0 | 3.9, 3.8, 5.0 | 24, 11, 15 | 0.79, 0.81, 0.71 |
| 674afee | 1.4, 1.5, 2.1 | 8.4, 9.6, **22.3** | 6.1, 6.1, 9.0 | 17, 18, **35** | 0.68, 0.67, 0.57 |

At 9cc8af5, whose work on values lacks only the lock of bug 149, they ran four times each. Only the first run of 9cc8af5 waited long for the host's cores.

| Views | Restore p50, ms | p99 | Save p50, ms | p99 | GB a core-second |
|---|---|---|---|---|---|
| 3b8f549 | 1.2, 1.3, 1.3, 1.2 | 7.7, 7.2, 7.5, 7.2 | 3.7, 3.8, 3.8, 3.9 | 11, 11, 11, 11 | 0.82, 0.83, 0.81, 0.81 |
| 9cc8af5 | 2.3, 1.4, 1.6, 1.2 | **16.0**, 8.1, 9.9, 7.6 | **9.0**, 6.0, 6.8, 5.4 | **36**, 16, 18, 14 | 0.61, 0.70, 0.63, 0.75 |

So by the medians a save takes about 70% longer, and a core moves about a fifth less. No answer was wrong, and no put was refused.

An earlier commit, c029960, had its worst runs at load 4 with copies: a restore's p99 of 35 ms and a save's of 85, on a busy host. It also ran at load 18,
far past the knee, where both versions fall behind and this one further. That was not repeated:

| Copies, load 18 | Restore p50, ms | p99 | Save p99, ms | GB a core-second |
|---|---|---|---|---|
| 3b8f549 | 1,111, 833, 757 | 4,203, 2,743, 2,424 | 2,240, 2,043, 2,093 | 0.21, 0.28, 0.28 |
| c029960 | **2,877**, 879, **3,230** | 5,352, 4,136, 5,453 | 3,515, 2,559, 3,397 | 0.19, 0.24, 0.18 |

## The masters

3b8f549 and 0207d3b ran in turn, three times each, at 600 hosts' full rate on one machine with 32 cores:

```
poolkv-bench control --owners 600 --masters 5 --keys 21000000 --duration 120
```

| | Lookup p99, ms | Put p99, ms | Lookups refused, thousands a second | Saves refused, thousands of 300 a second | The masters' memory at the end, GB |
|---|---|---|---|---|---|
| 3b8f549 | 274, 236, 235 | 343, 301, 297 | 5.3, 1.1, 1.2 | 85, 62, 62 | 13.2, 13.1, 13.1 |
| 0207d3b | 272, 244, 251 | 339, 295, 301 | 5.5, 1.7, 2.9 | 84, 61, 67 | 13.0, 13.1, 13.1 |

No run lost a lease or gave a wrong answer.

## Single calls

These were timed on a busy machine, so only large differences count.

| | Before | After | For |
|---|---|---|---|
| A local hit, as a view | 0.5 µs | the same | |
| The same, with a Python memoryview | 0.5 to 1 µs | 1.5 to 5 µs, or 700 µs with the collector off | bug 28 |
| The same, with a hash of its 4 KiB | 2 µs at d6e4290 | 14 µs | bug 28 |
| `restore_into` of 32 MiB that are local | 0.7 ms | 1.2 ms | bug 27 |
| `save` of 32 MiB that are new | 8.4 ms | 12 ms | bug 27 |
| Reserving, filling and committing 32 MiB, in slots of 2 MiB | 20 ms at d6e4290 | 25 ms, and as much private memory | bug 27 |
| The same, in slots of 256 KiB | 31 ms at d6e4290 | 62 ms | bug 27 |
| `save` of 64 MiB that are there already | 0.26 ms | 5.4 ms | bugs 4 and 5 |
| `save` of blocks whose holder has just died | at once, wrongly | 2 to 4 s | bug 4 |
| From vLLM's reply until its blocks are in the pool | 0 | 11 ms with a tiny model, and more with a large one | bug 26 |
| `poolkv wait` on a healthy fleet | 0.02 s | 0.5 s | bug 3 |
| `poolkv remove` | 0.02 s | 1.2 s | bug 10 |
| From an owner's restart until it is ready | 0.16 s | 0.25 s, or until every value is repaired | bug 2 |

A busy engine also spends up to 5% of its time on checking its weights.

## Where it now waits, or refuses

| | For |
|---|---|
| An owner does not start until most of its configured masters answer. | bug 1 |
| An upgrade stalls while any value is short of copies, and an owner outstays its drain timeout while it has last copies. | bug 2 |
| An owner outstays its drain timeout while a put of its own that names it is undecided. | bug 81 |
| An owner with many values may outstay its drain timeout while their other holder's copies are moving too. | bug 108 |
| `poolkv drain` waits for undecided writes that may name the owner, which takes 8 s if their writer is cut off. It does not end while the owner is silent. | bug 103 |
| A fleet's last owners, or its only one, stop only at a second signal or at their supervisor's deadline. `helm upgrade` is refused while several owners are unready. | bugs 2 and 57 |
| A `save` is refused while the key's pinned value cannot be repaired, or while its host cannot reach a holder. | bugs 4 to 6 |
| If most masters restart, the fleet waits for every master and most owners, or for `poolkv recover` on each waiting master's host. | [the roll call](roll-call.md) |
| A fleet that has lost most of one group's disks is formatted anew, and loses every value. | bugs 1 and 49 |
| The tool gives no status and no order while a larger fleet, or one as large, claims the addresses of the one that answers. | bug 1 |
| A master that cannot read its disk exits, and keeps its files for the operator. | [read errors](bugs/read-error-taken-for-damage.md) |
| A master exits if it is given a setting, such as `--replicas`, that differs from what its fleet was formatted with. | bug 105 |
| A master from before a change of members may have to be wiped by hand. | bug 18 |
| If every master is restored from a backup, the fleet stops until the right disks are back, or until it is formatted anew. | bug 60 |
| An owner does not use a newly linked master that lags in some group, until it has caught up or another of that group's voters has answered. | bug 66 |
| While most voters of one group lack what an owner has seen, and it hears none that has it, that owner uses no shard at all. One backup and one laggard can bring that about. | bug 94 |
| A replica, each of its snapshots and each bulletin keep 32 bytes for each of the last 8,192 leaders, and no longer of 256. An owner that has missed more stops the group until it is restarted. | bug 95 |
| A master syncs its log once more after a burst of writes, at most 20 times a second. | bug 83 |
| After backups have led, or the right disks have returned, each group may hold one more election. | bug 67 |
| Each change of a group's members adds 16 bytes to each of its beats. So after a hundred replacements of masters, a beat has up to 6 KiB more. | bug 18 |
| Beyond six masters, each keeps nearly every shard, unless the operator accepts that a minority may lose values. | bug 16 |
| More set-ups of vLLM, SGLang and LMCache are refused at the start, and servers that differ in more settings share nothing. | bugs 20 to 25 |
| In a pool of 1 GiB or less too, each view counts for whole pages, so a client holds fewer small ones at once. | bug 55 |
| Through LMCache, a reset of vLLM's cache is answered only once a stalled server's transfers have ended. | bug 40 |
| With `--scheduling-policy priority`, a preempted request computes the pages of a step that it lost, which vLLM alone would skip. The plugin leans on one more private method of vLLM's. | bug 69 |
| Repairs go mostly to the emptiest owners, whose links may then bound them. | bug 68 |
| Pinned copies move off an owner that is more than 80% pinned, and may evict other values where they arrive. | bug 70 |
| A tiny value takes 4 KiB in pools of 128 MiB or less too, so such a pool holds fewer of them. | bug 27 |
| While room for pins is scarce, draining owners take turns, and one that is stuck holds the others up for ten seconds. | bug 86 |
| Reserved huge pages are not used. | bug 27 |
| A slot is no longer written straight into the pool. Its buffer is the worker's own memory, up to a third of the pool for each client, and the commit copies it. | bug 27 |
| The buffer of a slot that `commit_many` had no time for is unmapped by another thread, so a stray write to it may not fault at once. | bug 72 |
| An engine does not start with a timeout of 0, or with a `namespace` that is not a string. | bug 71 |
| The orders for each of vLLM's steps carry two more numbers, and one for each step that has failed. | bug 87 |
| A read gets `Retry` if 4,096 others wait at its owner. | bug 29 |
| In a pool of more than 4 GiB, a value takes at least 32 KiB. An owner asks for more memory beside its pool, and takes fewer clients. | bugs 39 and 53 |
| A shard that is due to move, and none of whose voters reaches the root's leader, gives a new owner no lease. | bug 7 |
| A master that restarts while its link to another is down makes that one's groups change leader twice. | bug 56 |
| A group is handed only to a voter that a quorum backs, which takes one more small message for each beat. A leader whose quorum needs a stalled disk gives way after 2 s. | bugs 79 and 80 |
| A master whose handover failed is held down, for 5 s at first and up to 320 s, and a laggard that only it reaches waits as long. Masters exchange one more kind of message. | bug 88 |
| A master that is removed while it cannot reach a group's leader keeps its replica of that group, and `poolkv remove-master` takes 5 s longer. | bug 89 |
| A leader whose disk has stopped stays for 3 s, not one, if no peer is steady. A master gets no group back within 3 s of a slow sync. | bug 96 |
| Each election in a row that ends without a leader makes the next come later, by up to 13 s. | bug 96 |
| To replace a running master whose shards take some seconds to move takes up to 2 s longer, and adds two changes of the root's members. | bug 116 |
| While a master is stranded, the others pass that on twice a second. | bug 140 |
| Through LMCache, prompts with different images, videos or sounds share nothing, not even the text before those. | bug 98 |
| A streaming session gets no hit from vLLM's own cache, and leaves none. | bug 102 |
| Nor does a request that is given a position delta without its images. Prompts with embeddings at different positions share nothing, not even the text before those. | bug 118 |
| Before vLLM 0.36, H2OVL is refused unless a prompt may have only one image, and DeepSeek-VL2 unless it may have only two. Nemotron VL may have only one on every version. | bug 120 |
| LongRoPE models in SGLang, and LongRoPE or dynamic RoPE through Transformers, are refused if a request may exceed their original length. | bug 135 |
| Before vLLM 0.36, Gemma 3 and its like are refused on a GPU unless they take only text. In SGLang they always are. | bug 142 |
| SGLang with ModelSlim's MXFP8 cache is refused. | bug 143 |
| While the root has no leader, no shard's newcomer gets its vote, unless it succeeds a voter. | bug 145 |
| A request with a video and its sound in one range of tokens gets no hit, even from vLLM's own cache, and leaves none. | bug 123 |
| A server with `--video-pruning-rate` is refused. | bug 124 |
| A vLLM on the CPU that skips its own warm-up takes one empty step as it starts. | bug 121 |
| Probes between owners have 9 KiB, which is about 36 KiB a second for each owner. | bug 114 |
| A starved leader keeps its groups unless most of its peers are well, and for up to 30 s even if it is cut off. Followers that have been starved for a second or two wait up to 3 s longer before they replace a dead leader. | bug 43 |
| A master whose round trip is over 800 ms to an owner, or over 330 ms to a leader, makes the fleet unhealthy. A check-in and its answer are 8 bytes longer. | bug 109 |
| An answer to a census, and what a leader sends ahead of each beat, are one reign longer, which is at most 32 bytes. | bug 126 |
| A get whose source is fenced during the pull waits for that to end, and then pulls again. On a host that may have missed a fence, a get that joins a pull makes a lookup of its own, and may pull again although nobody was fenced. | bug 110 |
| An empty disk whose `--masters` names no running master meets the fleet only at the address that the root has for it. | bug 132 |
| A follower that hangs while it takes snapshots holds up a leader's other snapshots for 5 s, not one. | bug 133 |
| A get whose source is fenced during the pull waits for that to end, and then pulls again. | bug 110 |
| A segment that a restart has cut short is no longer prewritten when it is recycled. | bug 111 |
| Kubernetes does not restart a daemon that hangs. | bug 48 |
