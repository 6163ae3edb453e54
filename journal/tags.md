# Tags for chains

**The problem.** A chain's keys fell on the shards at random, so it asked 4.3 masters of five, and [frames were the masters' cost](full-rate.md#frames-are-the-cost).
[Fewer leaders](few-leaders.md) helped only on one machine.

## How a key carries its tag

Any 1 to 1,024 bytes were already a key, and the client alone turns a key into its digest, whose first bits choose the shard.

| Option | Verdict |
|---|---|
| A marker in the key's bytes, on which a new client puts the tag's bits into the digest | An old client that is handed those bytes makes another digest of them. Its delete then leaves the value, and no daemon can notice. The digest also loses those bits. |
| The same, in keys too long for an old client | Safe, but every key takes a kilobyte. |
| A tag beside the key | Safe, but every call, the tool and the traces need a second form. |
| The client tags plain keys by their place in a call | A `get` of one key, or a `save` of a chain's end, would look in another shard. No rule on the key alone finds its chain, so **plain keys cannot have the gain**. |
| **Try endings on the name until its plain digest falls in the tag's shard** | Chosen |

No format, daemon or existing call changes, so there is nothing to wait for in an upgrade, and plain keys cost what they did. Two keys of one shard have as many random bits as ever, and stay even in all its tables.
The price is that making a key needs a connected client, for the fleet's secret, and 48 tries on average. A router can hand finished keys to anybody.

| A name of 80 bytes, on a Xeon; one run of 200,000 each | ns a key |
|---|---|
| libsodium for each try | 2,650 |
| Hashing the name once, and only the last word for each try: the search alone | 460 |
| Four tries at once, with AVX2 | 310 |
| Eight, with AVX-512 | 140, and 220 for the whole key |

GCC made vectors of a plain loop only at `-O3`, so they are written out.

Every call must give a block the same tag, or it misses. So a backend has tags only if **all** of its calls show the block's place.

| Backend | Its calls | Keys |
|---|---|---|
| vLLM's connector | It has the request. | Tagged |
| vLLM's tier | Each lookup and job has the request's keys, with the token at which each ends. | Tagged |
| LMCache | They have a hash, a rank and a salt. A tag by the salt would put a whole model into one shard. | Plain |
| SGLang 1.0.2 | An option adds `prefix_keys`, but we read that they are no place. A prefetch's leave out the pages of the node at which it begins, a trimmed head is not added to them, and calls without `interface_v1` have none. | Plain |

Three more hooks into SGLang's private parts could mend its `prefix_keys`. A path that they missed would cost hits in silence, and most of
those paths do not run on a CPU, so we did not build them.

## Where runs begin

A block's tag is the name of the first block of its run. These are counts from a script, with 48 shards and five leaders. "Unshared" leaves out the blocks of common prompts, which are local hits.
`drawn` stands for 30 mixes of prompts and turns, drawn as that workload's are, but without its forks and edits.

| Runs begin at | Conversations: masters asked; unshared; keys in the fullest shard | Agents: masters; fullest | `drawn`: masters; fullest shard in the median mix, and in the worst |
|---|---|---|---|
| Every block (plain keys) | 4.1; 3.9; 2% | 5.0; 2% | 5.0; 2%, 5% |
| 0 | 1.0; 1.0; 100% | 1.0; 6% | 1.0; 33%, 100% |
| 0, 1 | 1.8; 1.0; 3% | 1.8; 5% | 1.9; 28%, 100% |
| 0, 16, 128 | 1.4; 1.4; 43% | 2.2; 3% | 2.0; 8%, 82% |
| 0, 1, 32 | 2.0; 1.2; 3% | 2.4; 4% | 2.4; 10%, 48% |
| 0, 1, 8, 64, 512 | 2.3; 1.6; 2% | 3.0; 4% | 2.8; 7%, 49% |
| **0, 1, 16, and each 64** | 2.2; 1.4; 2% | 3.3; 3% | 3.1; 6%, 49% |
| 0, 1, 16, and each 32 | 2.3; 1.6; 3% | 3.9; 3% | 3.6; 5%, 25% |
| Powers of two | 3.3; 2.8; 2% | 4.3; 3% | 4.2; 4%, 17% |

A save meets 1.4 shards, where it met 10 and 6.

**No choice is safe from skew.** A run cannot know where a common prompt ends, so what all conversations add in the rest of that run lies in one shard. The traces favour few runs, but with 0, 1, 8, 64 and 512 a fleet with one
prompt of 65 blocks would have nearly every key in one shard. So no run is longer than 64.

## The benchmarks

`replay` makes its keys within each request's timed wait, in the worker. `control` had drawn a request's keys one by one, and tags need real chains. So its requests are now turns of conversations, with no common prompt.
This is that change by itself, with plain keys, 70 owners and 10 shards, on five cores of a busy Xeon. All made 35,000 puts a second.

| | Keys looked up, thousands a second | Found | Frames for a request | The masters' cores |
|---|---|---|---|---|
| Keys drawn one by one | 189, 189 | 81% | 6.7 | 2.19, 2.25 |
| Conversations | 186, 179 | 79% | 6.4 | 2.20, 2.05 |
| **Conversations that last a twentieth longer**, since evictions had cut some short | 194, 194, 194 | 80% | 6.4 | Only with later masters |

So the new load gains at most a few percent. The runs in the next section are from before that last row, and **looked up about 3% too few keys**. In them a save's blocks also go to one other holder in runs, as real owners' do, which was not measured by itself.

## At the full rate

`poolkv-bench control --owners 600 --masters 5`, on a VM with 32 EPYC cores, of which the masters had 19.
It is one trial build, whose switches were not kept. **Each row is one fleet**, with 2 million keys unless it says otherwise, and each figure is from 3 s of it. No lease was lost, and no answer was wrong.

| | Saves refused | A lookup's p50, p99, ms | Frames in, thousands | The masters' cores | Cores stolen |
|---|---|---|---|---|---|
| Plain keys, two leaders (the former default) | 10%; 11% | 35, 288; 28, 198 | 118 | 15.5 | 2.5; 2.0 |
| Plain keys, five leaders | none | 25, 101; 25, 101 | 215 | 16.5 | 0.1; 0 |
| Tags, two leaders | 1%; none | 9, 210; 3.5, 35 | 104 | 13.9 | 2.2; 0.4 |
| **Tags, five leaders** | none | 7, 68; 13, 98 | 155 | 16.1 | 1.3; 2.0 |
| The same again | none | 5, 58 | 162 | 16.1 | 0 |
| With 17 million keys | 0.3%; none; none | 8, 71; 5, 55; 4, 34 | 155 | 16.8 | 0 |
| With two link threads and writers on each | none | 4, 38 | 158 | 14.8 | 0.1 |
| With 15 shards | none | 1.6, 11 | 150 | 15.2 | 0 |

**Five leaders are the default again.** Two with tags take two cores less, and do as well while no core is stolen. But with two cores stolen they refused lookups, where five refused nothing, and they had lost on separate machines.

**The aims of 10 cores, and of twice the bare round trip's p99 of 2 to 4 ms, are missed.** Wrong guess: that half the masters for a chain would be half the frames. Notices and evictions keep each of the 3,000 links busy anyway,
and link threads that were behind had been sharing frames. Theirs are still 8.2 cores: 39% in the kernel, 16% in TLS and 18% in lookups. The writers' 5.5 are mostly cache misses, on five replicas.
The synthetic owners fill 12.4 of their 13 cores, so some of each wait is theirs.

Fifteen shards look much better, but that is one run, and the default stays until it is repeated on separate machines.

These were switched one at a time within the first fleet with tags and five leaders. Its host took 0.4 to 2.5 cores, which moved the waits more than most switches did.

| | p50, p99 | Cores: masters, owners | |
|---|---|---|---|
| Crowded link threads call the writers every 8 ms, and not 2 | 7, 69 | 15.5, 12.3 | Kept |
| Busy pods of owners set no timer for each block | 10, 75 | 15.8, 11.8 | Kept |
| Two writers in place of four | 3, 48 | 15.6, 12.4 | Saves waited twice as long at p99 with 17 million keys |
| Writes and notices wait twice as long for a frame | 6, 65 | 15.6, 12.2 | An eighth fewer frames, but saves take 10 ms longer, and real owners' evictions would too |
| Rounds 32 ms apart | 4, 33 | 15.6, 12.4 | It had the least stolen time |
| Prefetching the lanes' buffers; 96 commands to a pass; writers that wait their turn; no events; no gathering of frames | 8 to 14, 75 to 100 | 15.7 to 16.1 | No gain |
| No touches at all | 7, 55 | 15.6, 12.3 | So little is left to gain there |

In another fleet, with nothing stolen, the first three and the prefetching together gave 2.0 and 22 ms on 15.2 cores, against 5 and 58 on 16.1. The fourth made that 1.2 and 13 on 14.5.

## One busy shard

With `--one-tag 0.3`, 13 and 20% of all saves were refused, and lookups were no slower. So that shard took 30,000 to 50,000 puts a second. With one tag for all keys it took 85,000 to 126,000.
Its leader could already overdraw its window of proposals, which we reckon would have allowed 26,000. That was not measured without.

## Smaller steps

All runs above have these. The figures here are from five cores of a busy Xeon.

- **ISA-L 2.30 returns with the upper halves of the vector registers in use.** A 25-byte `memcpy` showed at 100 ns, all of it on the first AVX instruction and the next SSE one. After a `vzeroupper`, 80 owners cost the masters
  1.97 and 1.93 cores, against 2.14 and 2.05. Every process that takes a checksum had paid it.
- **One message tells a holder of a run of reads**, and notices are encoded without their variants. Touches had been over half of a link thread's work in a long `match`. Neither was timed by itself.
- **A `match` prefetches** in the index and in the hints, which gained nothing that we could measure there. With all three steps, 16,000 plain keys took 13.5 ms on the quiet VM, in one run, where they had taken 15 to 18. The aim of 10 is missed.

## A small fleet

A round with one entry had been free of the pacing, and with tags nearly all are such. So now commands count too. The conversations, with 4 owners and 16 KiB blocks on those five cores, twice in turn:

| | The masters' cores | A save's p50, ms |
|---|---|---|
| Plain keys | 1.04, 1.32 | 17, 20 |
| Tags, with rounds paced by entries (an earlier build of the daemons) | 1.22, 1.24 | 11, 15 |
| **Tags, paced by commands** | 1.16, 1.14 | 12, 14 |

So here tags shorten saves, and spare the masters nothing.
