# Which owners hold a new value

This is the first design. [Full pools, again](space.md) tells what has replaced it, and why.

A writer that holds one copy saves a transfer, and gets a local hit at the next turn. But an eviction
ends a value on all its holders, so an owner that takes in too much empties the others.

The options are in cd53d75, and were run in the model, `poolkv-bench space`, with `chat` on 8 owners.
Each cell has the hits against an ideal LRU's, the share of the pools that is saved values, and the
transfers for each put.

| | Even | Two writers | Pools of 1 and 3 GiB | An empty owner joins |
|---|---|---|---|---|
| The writer, and one by pool size | 0.99, 92%, 1.0 | 0.67, 42%, 1.0 | 0.92, 93%, 1.0 | 0.97, 87%, 1.0 |
| Two others, by pool size | 0.99, 92%, 2.0 | 0.96, 82%, 2.0 | 0.97, 93%, 2.0 | 0.99, 91%, 2.0 |
| By spare room and the age of victims | 0.99, 92%, 1.4 | 0.99, 92%, 1.7 | 0.98, 93%, 1.5 | 0.99, 92%, 1.4 |
| **By spare room and turnover** | 0.99, 93%, 1.0 | 0.98, 92%, 1.6 | 0.97, 93%, 1.2 | 0.99, 92%, 1.1 |

The age of victims is what should be even, and steering by it gives a few more hits here. But it is
noisy, so writers gave up their own copy four times in ten for nothing, and on the conversation
trace it did worse, 1.13 against 1.16. Turnover, the rate at which an owner takes values in, says the
same thing sooner.

The first rule weighted owners by a fixed multiple of their slack. Loads are up to 400 ms old, and in
a fleet that turns over in a second that made the writers stampede. The weight now aims to even out
the slack in one second, whatever the rate. It is capped at three times an owner's share, so that
600 writers do not bury a newcomer.

## A writer gave up its copy for nothing

That rule still took chance for imbalance when pools turn over in a second or two, and each copy given
up is a transfer more and a local hit less. A writer now always holds its puts while they alone are
less than an owner's mean intake. The others can then even things out by sending it less. On `chat`
with 8 owners of 1 GiB at load 14, in the model (cbccbde):

| | Transfers for each put | Local hits | Against the ideal LRU |
|---|---|---|---|
| Before | 1.44 | 43% | 0.969 |
| **Within its share, it holds** (`OWN=1`) | 1.00 | 50% | 0.968 |

A wider tolerance (`TOL=0.3`) did the same here, but would let a writer get 30% of its pool ahead. With
two writers of eight nothing changes. The price is 0.4 points of fill on the conversation trace, whose
long saves now stay where they were written.
