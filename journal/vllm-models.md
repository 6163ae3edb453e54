# One rule for each group of layers

The connector refused Qwen3-Next, Qwen3.5, Mamba, Llama 4, every draft and every pipeline, and it stored a latent cache once for each rank. Commit 27b9de7
had code for most of that, on a scheduler that has had many fixes since. Its tests were ported and the code written again. Only the chosen designs were built,
so the others have reasons and no numbers.

## The rule

A rule answers one question: after so many tokens, which is the first whose page the group still needs? From that follow the pages of a value, the values
of a hit and the longest hit. Everything is 0, a window is the end less its length, local attention is the last boundary, and a state is the last token.
A chunk of local attention that ends on a boundary has no pages, and so no value.

vLLM's managers answer that question too, so we could have served any manager through `get_num_skipped_tokens`. But some of them free pages in the middle
(R-SWA) or go by the request's length (DFlash), and the answer does not show it. So a manager's exact class chooses the rule, and others are refused.

## Which states to save

| Option | |
|---|---|
| Take the page at a chunk's end, as for attention | The table also has states that are running, speculated or from the middle of a page. In 0.36 a prompt's state may be outside the table. |
| End a step at every chunk, and save them all | A state is as large as several hundred tokens' pages, and prefills are cut short. |
| Save what vLLM offers to connectors, as 27b9de7 did | 0.36 does not offer the state that it keeps from a reply, so a next turn would hit less than in vLLM's own cache. |
| **Save a page only while vLLM has it under that state's hash** | Chosen. Candidates are what vLLM offers, and what is in a request's table when it ends. |

The hash is compared once the step's plan is final, because of [bug 69](bugs/69-pages-that-no-step-computed.md), and the page must not be
[another connector's](bugs/20-failed-load-saved.md). A state's padding is not saved: it holds what another request left there.

That alone shares only the ends of prompts and replies, since vLLM finds where two prompts part only if both came to one server. The lookup shows the same for
the fleet: attention's pages go further than any state. The connector then sets vLLM's `shared_prefix_boundary`, and vLLM stops there and caches the state.
So the third prompt with a new system prompt is the first to hit it.

Four guards come from reading vLLM:

- With speculation, a state within a reply is settled after sampling, which an early stage hears of later. Those are not saved.
- vLLM caches a state beyond the prompt as it frees a request, even one that was aborted during a load that failed. So a hit ends within the prompt.
- It does so too for a finished request whose pages another connector held through an update. Such a request gets hashes of its own.
- In 0.32 a step from within a page to beyond it may leave an earlier state in that page. That page [loses its hash](bugs/197-a-state-left-within-a-page.md).

## Drafts and stages

A draft's layers are in vLLM's groups already. EAGLE's and MTP's pages depend on the next token, which 0.36 puts in its hashes and 0.32 does not. There a chunk
takes the hash of the following block, which costs the one block that vLLM drops from its own hit. LMCache's connector still refuses drafts and pipelines.

## Shards, and a latent cache once

A key now ends in a shard: a stage, a run of its layers, and who holds them. A layer that declares itself latent and undivided has one shard for the whole stage,
and a checksum of the key chooses the rank that saves it. 27b9de7 decided that for a whole group, so one divided layer, such as a draft's, brought all the copies back.
It also refused ranks on devices of two kinds, which now have a shard for each kind. Runs are cut at 4 MiB, since a hybrid's page is a MiB or more in each layer.

On real servers one prompt now takes 18.0 MiB of the pool on 1, 2 and 4 ranks.
Servers with different numbers of ranks still share nothing: the digest of the weights is taken by rank.

## Balanced experts

`--enable-eplb` moves experts between ranks, so a digest by rank would rename the model at each move.

| Option | |
|---|---|
| Leave the experts out of the name | Two models that differ only in their experts would share. |
| Keep the name from the start, and digest anew after each move | It would also adopt whatever else had been written, and servers that start from other placements would not share. |
| **Digest each slot, and name it by the expert that vLLM's map has there** | Chosen. The name covers the union over all ranks. An engine among several holds its slots against the union that they agreed on. |

Ranks read at their own pace, so an expert could go from one that had not read it yet to one that had finished. So no expert moves during a reading: a balancer
in the background is told that its transfer is not ready, and one in the foreground waits. A move leaves torch's count of writes as it was, so a write that it undoes is still seen.

A digest for each slot would wait for the device some 2,000 times a check, so a layer has one checksum, and is hashed again when that changes. The first check after
a move therefore takes as long as a SHA-256 of the moved layers, and puts off the next in proportion. What that costs on a GPU is not known: the CPU build cannot balance.

## Refusing early

The plugin checks the configuration before it starts a worker, and each layer, its rotation and a layout that the user chose between the building of the model and the reading of its weights.
The size of a block and a layout of vLLM's own choice are settled only after that, so what depends on them is still refused late.

## What the tests cost

The reference is the first server's hit in its own cache, and the second's must equal it in every log-probability. That needs two servers where 27b9de7 had three.
A pair still took about 100 core-seconds, nearly all of it importing vLLM three or four times. With a command that forks, it takes about 40.

Our first Llama 4 normalized its queries and keys, and a swapped block moved its log-probabilities by 0.05 but changed no token. The model was made sharper,
and the check kept. With Mamba-2 the server died on its first prompt: vLLM takes a state from within a step with a Triton kernel, which the CPU build lacks.
The test's server has that turned off.

Two results looked like our bugs and were not. A Qwen3.5 whose prompt of 1,500 tokens fitted one step hit only at its third use, and so it did in vLLM 0.32 alone.
And in bfloat16 a hit on random tokens can answer otherwise than a cold run, as vLLM's own hit can. Hits of equal length gave equal tokens.

A third came from pairs of real servers under aborts, handovers, resets, pauses and killed owners. Mamba gave 468 right answers of 468, and a pipeline 432 of 432. With EAGLE, 11 of 489
greedy answers had a token that their own log-probabilities ranked low. So had 35 of 432 without poolkv, and none of 366 with it once the aborted requests were greedy too.
vLLM 0.32's CPU build verifies guesses wrongly when greedy and sampled requests share a step.

## What is left

- Nothing here has run on a GPU.
- States with a draft, and a pipeline with a draft, run only on the stand-in. It cannot settle a state late, so its test checks only that none is saved.
- vLLM 0.32's older runner skips the draft for a whole step if any request in it is too long for the draft. The draft's unwritten pages are saved with the model's, as they stay in
  vLLM's own cache. To leave out such steps would cost every long prompt its hits, for the sake of guesses that the model checks anyway.
- A hit ends at a whole chunk, where vLLM's own may end within a page (`--prefix-match-unit`).
- DFlash and its kin, R-SWA, circular buffers, static sinks, cross-attention and context parallelism are refused.
- Requests that arrive together each load their common prefix. 27b9de7's `_followers.py` has them wait for the first.
