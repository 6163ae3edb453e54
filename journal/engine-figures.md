# The engines' figures

[bench/python](../bench/python/README.md) says how these are measured. None is from a GPU.

## vLLM's connector

As they stood at 23a02b13. [vllm-waits.md](vllm-waits.md) has what was tried.

| Three runs, with `--prompts 12`, on 16 Zen 3 cores | Result | Aim |
|---|---|---|
| The first token when nothing hits, of a plain server's | 102%, 117%, 109% | 105%: **missed** |
| The throughput then | 80%, 96%, 90% | 95%: **missed** |
| Another server's prompt, ms | 88, 89, 77; with LMCache on Redis 195, 219, 233 | A third of LMCache's: **missed**, at 0.40 |
| Handovers that hit | 12 of 12 | met |

After [two changes](vllm-waits.md#where-the-milliseconds-go), with the connector of afb592f4, each cache had ten cores of a
quiet Zen 3 machine, all at once. **Only one of three runs ended** in the 330 s that we allowed.

| One run, with `--prompts 12` | poolkv | LMCache on Redis | No shared cache | Aim |
|---|---|---|---|---|
| The first token when nothing hits, of a plain server's | 105.5% | 119.3% | 97.3% | 105%: **missed** |
| The throughput then | 101.6% | 91.1% | 94.0% | 95%: met in this run |
| Another server's prompt, ms | 112 | 245 | 774 | A third of LMCache's: **missed**, at 0.46 |
| A plain server's hit in its own cache, ms | 96 | 89 | 92 | |
| Handovers that hit, of 12 | 12 | 11 | 0 | met |

Two plain servers differ by 3 and 6%, so the first two rows settle little. No cache can meet the third aim with this
prompt and processor: a third is 82 ms, and a hit that moves nothing takes 92, mostly to compute the last 64 tokens.
Beyond that, poolkv adds 16 ms and LMCache 156.

## Beside LMCache's Redis backend

`bench/python/lmcache_beside_redis.py` runs `lmcache bench l2 --no-skip-verify` on each in turn. These are milliseconds
for a batch: the median of three runs of ten rounds, and their range. They were recorded in feba904, before poolkv
verified what it copies, which [costs time](cost-of-fixes.md).

| Batch | Backend | Store | Lookup | Load | Load on another owner |
|---|---|---|---|---|---|
| 32 x 256 KiB | poolkv | 5.4 (5.0-5.8) | 0.4 (0.4-0.4) | 1.6 (1.6-2.1) | 5.7 (5.0-5.7) |
| | Redis | 6.6 (6.6-7.3) | 0.8 (0.8-1.0) | 3.8 (3.8-4.0) | |
| 32 x 1 MiB | poolkv | 10.2 (9.9-10.7) | 0.4 (0.3-0.4) | 5.1 (4.9-7.4) | 9.9 (9.4-10.2) |
| | Redis | 22.7 (22.4-23.6) | 0.9 (0.8-1.0) | 11.9 (11.7-12.0) | |
| 8 x 8 MiB | poolkv | 18.2 (16.6-18.4) | 0.2 (0.2-0.2) | 9.7 (8.3-10.5) | 15.1 (14.8-19.6) |
| | Redis | 48.1 (46.6-50.5) | 0.3 (0.3-0.4) | 64.7 (64.0-67.8) | |

poolkv had 3 masters and 6 owners, and made two copies and a durable commit for each chunk. Redis 7.0.15 was one server
with one copy and no persistence, under LMCache's native connector with its 8 threads. All ran on loopback, on 16 cores
of a quiet machine. The default congestion control was Reno, since BBR slows bulk TCP on loopback.

The benchmark loads where it stored, so poolkv's "Load" is all local hits. The last column is the fair one to set
against Redis: about four chunks in five cross TCP there. At 256 KiB poolkv is **slower** by that measure, by half. The
benchmark compares bytes only when it has stored them itself, so that column rests on poolkv's own checksums.

## A real transformer

[examples/llama_prefix.py](../examples/llama_prefix.py) runs a small Llama with seeded random weights on the CPU. One
process computes a prompt of 4,100 tokens and saves 16 blocks of 1 MiB. Another, on another owner, restores them and
generates the same tokens. In two runs on 8 threads of a busy machine, as recorded in feba904, the first token took 400
and 259 ms without poolkv, and 31 and 21 ms with it.
