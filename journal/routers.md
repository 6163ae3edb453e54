# Routers, and the engines' namespaces

A router chooses a request's host, and knew nothing of the pool: after a save and a load, a subscriber to a real vLLM
had heard only of vLLM's own cache. On eight owners, `examples/route_by_locate.py` gets 34% of its hits locally at
random and 99% by `locate`. Either way the busiest host has 16% of the requests.

## locate

| Option | |
|---|---|
| `where` for each key | A round trip for each block |
| Holders in the answer to a `match` | Its 1,024 results nearly fill a mailbox already. |
| A further mode of `Read` | Built first. One request then had two kinds of answer, and a value that format 10 could carry became one that it cannot. |
| **A request of its own, served as a `match`** | The masters' answers name the holders anyway, so they need no change, and 0.1's serve it. It stands in the same line as all reads. |

The owner adds the counts up, and stops early if their names would overfill a mailbox, which takes 300 owners or more.
Cached copies are not counted: they are free room, and the masters would have to list their grants.

## prefetch

A restore on a thread of the client would end with its process, count as hits, and be bounded only for each worker. So
the owner does it, and the request has no answer.

**Blocks are held until they are read.** In a full pool, 41% of a prefetched chain was still there after the host had
saved as many bytes again, and 100% once it was held. The guess that other *reads* would push it out was wrong: 97%
outlasted twice the pool in gets. Held blocks take room from saved values, hence the limit of an eighth.

**A flood.** With 24 workers each prefetching 1,000 keys every few milliseconds, a sample showed nothing held at all. In
a line that is served oldest first, each chain has its turn as its time runs out. One that has waited for half its time
is now dropped, and so is one for which there is no room, before it costs any lookup.

The simulator's workers do not prefetch, since that would shift every seed. In a trial they did so before 30% of their
calls, and 100 seeds passed in each of three modes: plain, with clears and with kept pools.

## Their times

Medians in microseconds, with blocks of 4 KiB. The whole fleet ran on a quiet VM with 32 EPYC cores, once.
A `locate` costs what a `match` does. A long `prefetch` waits until the owner
has read its keys from the socket.

    poolkv-bench remote --only routing --samples 20
    PYTHONPATH=tests .venv/bin/python bench/python/routing.py

| Keys | 1 | 32 | 1,000 | 16,000 |
|---|---|---|---|---|
| C++ `match` | 184 | 302 | 1,225 | 9,208 |
| C++ `locate` | 198 | 302 | 1,038 | 7,094 |
| C++ `prefetch` returns | 75 | 149 | 604 | 1,699 |
| C++, all blocks are here | 521 | 3,301 | 20,251 | 249,037 |
| Python `match` | 214 | 382 | 1,551 | 12,321 |
| Python `locate` | 248 | 420 | 1,236 | 9,476 |
| Python `prefetch` returns | 95 | 275 | 804 | 2,986 |
| Python, all blocks are here | 883 | 3,996 | 21,982 | 288,392 |

On four cores of a busy machine a restore of four blocks took 0.45 ms, and 0.64 beside that flood, with a p99 of 0.7 and 2.9 ms. The flood now held
170 MiB, a third of the pool. Before those two rules, on a busier machine, the median beside it was 5.1 ms.

## An owner without saved copies

A router could ask the masters itself, but would need credentials, links and failover, which is most of an owner. A new
state of members would touch every place that chooses a holder. Instead the shards' rosters show such an owner as
draining, for good. So no repair goes to it, copies in a pool that it has inherited move away, and no shard's code has
changed. Until an upgrade is finished, the others do not know of it, and it refuses their copies itself.

## KV events

| Option | |
|---|---|
| Follow the masters' events | Every engine would hear of every eviction in the fleet, by a digest that it cannot turn into tokens. |
| Announce each save | Wrong once a block is evicted, or is placed on other hosts. |
| A ring of changes from the owner | Prompt, but new shared memory, and a reader that falls behind needs a scan anyway. |
| **Scan the shared index** | No message to anyone, and works with 0.1's owners. Late by one lap. |

Only the last was built. vLLM asks a connector for events only in a step, and an idle engine would keep its evictions to
itself, so ours go straight to its publisher. The tier has none: vLLM describes a tier's event from its request, which
is over by then.

SGLang's hook asks a backend to name itself in `ownership`, and tells routers to skip owners that they do not know. The
events would then be of no use, so they carry only a medium of their own.

## Real routers

One later trial gave vLLM's events to two real routers, and no test repeats it. vllm-router 0.2.0, which takes whole
`sha256_cbor` hashes, chose the holder in 8 of 8 requests. Dynamo's indexer, which takes only integers, credited the pool
as `cpu`. After an engine's restart, vllm-router credited nothing to four prompts that each still hit 1,024 tokens, since
an engine tells only of what it has served since its start. The trial also showed [bug 919](bugs/919-removals-after-a-clear.md).

## Namespaces

Keys keep 0.1's prefix inside a real namespace. So an engine that cannot have one, before an upgrade is finished or at
the fleet's limit, uses the default namespace as 0.1 did. It tries again every five seconds, since a scheduler and its
workers must end up in the same one.

vLLM's `reset_cache` and SGLang's `clear` look like the hooks for clearing. But the first comes with every pause and
sleep, and the second whenever one server changes its role. The plugins therefore tell the request itself from those. A
vLLM server first resets its own cache, and then neither loads nor saves until the clear is acknowledged.

0.1 told users of the tier to send `reset_external=true` after an update. Ignoring it just then would report a clear that
had not happened, when it may matter most. So it clears, and the changelog says what to send instead.
