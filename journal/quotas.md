# Quotas

**The problem.** One tenant's flood evicted another's blocks, and its pins had 124 of the other's 128 saves refused.

## What was built

The options that lost were judged on paper, and not built.

| Question | Choice | Instead of |
|---|---|---|
| Who counts | The root's leader sums its own replicas of the shards, every 20 ms while any quota is set. | Owners' reports, which are wrong while an owner is away or reclaims its pool. |
| Pins | An owner claims room from that leader, and the grant counts until the shards' sum has the outcome. | A 48th of the quota for each shard refuses large values under a small quota. A check against the last sum lets each host take all that is left. |
| Eviction | The namespace furthest over its quota, then those with none, then those within theirs. | Only "over goes first", which protects nobody from a flood that has no quota. |
| The credit for saves | One for each namespace with a quota. | Turns within one line, which need new rules for shedding. |

A leader that lacks some shards, or is out of step in them, asks their leaders ten times a second. It used to scale up the sum of its own. That needed no message, but in the
simulator it let a tenant pin eight times its quota, in the shard that was not counted. Those pins then pushed out another tenant's protected values, in 4 seeds of 1,500. We had taken
that for a fault of eviction. Chains that keep to few shards would have made the estimate worse. The simulator now checks the pins' bound in every fleet.

## Wrong guesses

- Owners correct the sum by their own pool's changes, each copy standing for several elsewhere. We applied that to losses
  too. A small pool that made room then took the flood to be within its quota, and evicted the calm tenant in 10 of 37
  seeds. With only gains scaled, none of 100 failed.
- We took a new leader's first sum to be good. On real processes, a restart of the master and an owner cost the calm
  tenant blocks in 2 of 15 runs under load. With the plans logged, a restarted master's first said that both tenants held
  nothing, and an owner at once evicted 19 calm values. The sum was taken before the shards had applied their logs.
- Only saved values need an order. But [a flood can fill a pool with pending copies](bugs/320-late-news-of-a-flood.md).

## Figures

One run of `bench/python/tenants.py`, on 4 cores of a busy machine:

| The calm tenant | Its hits | Its blocks refused | The flood's pins |
|---|---|---|---|
| Alone | 100% | 0 of 784 | |
| Beside the flood, without quotas | 0.5% | 4,496 of 4,778 | 512 MiB |
| With quotas | 100% | 0 of 784 | 64 MiB, which is their quota |

On a quiet VM with 32 cores, at cd62defb, quotas again gave all hits and no refusal, also with `--hosts 1`. Without them the hits were 0 to 1.4%. Each is one run.

The cost to the masters' rate was not measured.
