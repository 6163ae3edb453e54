# Naming weights by what is in memory

The connector for vLLM named weights by their path and a sample of their files, and left updates to a
reset that the operator had to ask for. A review got wrong tokens from real servers in three ways: a link
was repointed between the loading and the sampling; a loader's own settings chose another checkpoint; and
one server reloaded its weights with a plain reset, and so poisoned every other. Each time the code had
guessed at the weights from something beside them. [The result](../docs/using/sharing.md) has its own page. Only
the chosen designs were built, so the options that lost have reasons and no numbers.

## Noticing a change

| Option | |
|---|---|
| torch's version counters, and the tensors' addresses | A write through `.data` changes neither, and that is how most loaders write. |
| Hooks on the known ways to update | Trainers bring their own, through `collective_rpc`. |
| A checksum before each save | It reads all the weights, which is as much as a step of decoding does. |
| The workers check, and report with their output | The scheduler learns a step late, so every order needs a version, and the tier has no such channel. |
| **Check after any call to the workers that is not known to be harmless** | Chosen. |

Every such call leaves from the scheduler's thread. So the scheduler can ask for the digests before it
plans its next step, and no message, version or race is left. A write with no call is the remaining gap,
which a slow audit bounds but cannot close.

Neither engine lets a cache see those calls, so this takes a plugin that wraps a few of their methods. It
made the integrations longer, not shorter: the sampling and the random keys that it replaced were small
because they knew nothing.

## The digest

SHA-256 alone would bring all the weights to the host at each check. A fast checksum alone, with a key that
all servers know, would let anyone who may upload an adapter craft one that passes for another. So the name
is a SHA-256, and each process remembers it under a checksum with a secret key of its own.

We assumed that a model's parameters hold its weights. On a CPU, vLLM hands each matrix to oneDNN and
leaves an empty parameter, so a digest of the parameters would have named two fine-tunes alike. Parameters
are now hashed as they are given up, and a model that loses a matrix in any other way is refused.

Buffers that are not in a checkpoint are a mixture of derived weights and scratch space. Leaving them all
out could give a wrong block, and taking them all in would rename some models at every audit. They are in,
but for a few names of scratch space.

## The engine's own cache

Blocks of the old weights stay in vLLM's cache, and a request that spans the update goes on making blocks
that are from neither. Emptying the cache is not enough, since that request then adds its later blocks under
the usual hashes, where the next request but one finds them. We could have preempted every request, but some
trainers keep them running on purpose. A random salt for each such request changes no answer, and keeps its
blocks from everyone else.

The tier and SGLang's backend cannot tell requests apart, so they have a blunter rule: they stay out of the
pool until the engine's caches have been empty.

## Adapters

A worker reads an adapter's files in the middle of a step, if it has had to evict it. The scheduler
now loads a step's adapters itself whenever one is not known to be in a slot, and gets their digests
back. A step then never loads one unseen. [A review](weights-review.md) found that this came too late.

## A pause that keeps requests

vLLM preempts running requests to clear its cache, but not those that wait with loaded pages, so the pause
failed for good. The connector now keeps the engine stepping until its loads have ended, and those requests
give up their pages as after a failed load. An update drops loads in the same way.

## Two faults that were not ours

Both gave wrong tokens in our trials, and the same on a server without poolkv. vLLM 0.32's CPU build does not
reload a model with experts correctly, and the digest gave that server a third name, as it should. The same
build applies an adapter to requests that have none, if they share a batch. No digest can see that.
