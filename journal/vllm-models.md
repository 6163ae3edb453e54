# Today's models in vLLM's connector

The connector refused drafts, states and pipelines, stored latent attention once for each rank, and parted
servers that compute the same bytes. Only the chosen designs were built, so the others have reasons and no
numbers. [The result](../docs/vllm-models.md) is described for users.

## Which states to save

A request's table has states that are finished, running, speculated and left over from the middle of a
page, and nothing in the table tells them apart.

| Option | |
|---|---|
| Take the page at a chunk's end, as for attention | It may be any of those. In 0.36 Mamba's kernel puts a prompt's state in a page outside the table. |
| End a step at every chunk, and save them all | A state is as large as several hundred tokens' pages, so the pool holds about twice as much or more, and prefills are cut short. |
| **Save what vLLM has just put in its own cache** | Chosen. It offers those to connectors, and we check that the page still has that hash. |

Alone, that shares only the ends of prompts, because vLLM finds where two prompts part only if both came
to one server. The lookup shows the same thing for the fleet: attention's pages go further than any state.
So the connector sets vLLM's own `shared_prefix_boundary`, and vLLM stops there and offers the state.
Without that, three prompts with one system prompt hit 0, 0 and 0 tokens, and with it 0, 0 and 144.

Two guards come from reading vLLM. With speculation a state within a reply is
settled after sampling, which an early stage of a pipeline hears of steps later, so those are not saved.
And vLLM caches a state beyond the prompt as it frees a request, even one that was aborted during a load
that failed, so a hit ends within the prompt. Without the second the stand-in reads a wrong state. It cannot
settle a state late, so the test of the first checks only that none is saved.

## Loading a prefix once

Eight requests with one prefix each took pages and loaded it.

| Option | |
|---|---|
| Give the later requests the first one's pages | They are not in vLLM's cache yet, and a failed load would have to be undone for all. |
| **Let them wait until vLLM has cached those pages** | Chosen. It changes only the time of their turn, so it cannot give a wrong block. |

With `n=8` on 1,800 tokens a real server now loads 1,792 tokens, and its peak use of pages is 17.3%, the
same as on a cold prefix. Waiting was not enough for windows and states: vLLM does not cache those at the
end of a load, and the stand-in still loaded 200 values in place of 25. The same boundary mends that. A
request waits again only if its last wait gained something, or they would queue one behind another.

## The longest context

Leaving `--max-model-len` out of the keys would give wrong tokens: LongRoPE picks its factors by it and
Llama 4 its temperature, and neither shows in a tensor. A list of such models would be wrong when vLLM adds
one. So it stays in the name if the source of any of the model's layers mentions it, but for four modules
that only size their scratch memory by it. A new use costs hits until it is listed. Models with images
always keep it, since their preprocessors cut videos to fit.

## The hash's seed

`PYTHONHASHSEED` starts vLLM's chain of hashes. Overriding it would be one line, but people set it so that
their routers can compute the same hashes. A server with a seed therefore runs vLLM's hasher a second time,
from the default start. Data-parallel engines of a dense model turned out to share already, and now have a test.

## Latent attention

[We had declined](vllm-connector.md#chunks) to trust that ranks are alike. Each layer now declares it to
vLLM, and we ask that of every layer in a group, and that the ranks' layouts match. On a real server with
two ranks, a hit through one rank's copy gives the log-probabilities of a hit in vLLM's own cache. Our first
reference had no hit and disagreed, but so did vLLM with itself: that build's prefill and decode differ by
0.29 in a log-probability.

## Beside another connector

The workers described their pages in vLLM's handshake, which in 0.32 carries one connector's word, and NIXL
needs it too. The scheduler now asks them directly, which also removed the handling of a second handshake
after a sleep. Two faults turned up. The failure policy was checked in our own entry, which vLLM ignores. And
a load of another connector's that failed within a step was saved by us as if it had been computed: without
a guard, the stand-in on a second engine finds a wrong block.

That was one case of a wider fault, which we first only documented. A decoder saved whatever it was sent
under its own weights' name. With a prefill server on other weights, a third real server that had nothing to
do with either then gave wrong tokens. Every rolling update passes through that state, and the blocks outlive it.

| Option | |
|---|---|
| Tell users to make decoders `kv_consumer` | The default stays unsafe, and no reply is ever saved. |
| Give such a request hashes of its own, as after an update | The decoder loses its own prefix cache, and we learn of a load only after vLLM has hashed its pages. |
| Track which pages are foreign | It is exact, but windows, states and preemption free pages without telling a connector. |
| **Mark the hash of the first foreign block, unless the prefill server vouches for it** | Chosen. All that is computed from that block has it in its chain. |

A mark may outlive its page, and then costs saves until vLLM's cache is next emptied. The marks replaced two
mechanisms: the wait for a step with another connector's load, and staying out of the pool after an update
until every connector was reset.

By hand we also ran linear attention through a prefill server and a decoder. Two of six answers differed
from a single server's. So did the same two with NIXL alone, which rounds bfloat16 in other places, and
with poolkv beside it every log-probability was exactly that of NIXL alone.
