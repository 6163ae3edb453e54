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

The engines' other backends keep plain keys. vLLM's tier, LMCache and some of SGLang's calls give a block's hash without its place.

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
