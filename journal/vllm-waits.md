# What a request waits for in vLLM

The counts of steps and of hits are from `test_vllm_waits.py` and `serving/test_sharing.py`. Only the chosen designs were built.

## Three steps for a hit

On a busy engine a hit waited three steps, and a miss one.

| The step | Why | What removes it |
|---|---|---|
| 1, also for a miss | The lookup began inside `schedule()`, which never waits for it. | It begins on vLLM's thread for input, during the step before. |
| 2 | vLLM calls `start_load_kv` after the model has run. | The load begins at `bind_connector_metadata`, where vLLM begins its own synchronous loads: new pages are cleared and copied by then. |
| 3 | The load runs, and is reported with that step's output. | Nothing. It is now step 2. |

On a GPU the runner asks for ended loads as soon as it has launched a step, which is too early for any. `supports_transfer_polling` has it ask again when the device
has finished. An engine in its caller's process does not poll: it [repeats a report that a failed step dropped](bugs/87-interrupted-step-loses-a-load.md), and a polled report belongs to no known step.

Our first guess for step 1 was the connector's `on_new_request`. But vLLM calls that on the scheduler's thread, mostly just before `schedule()`, so it gains only for
requests that queue, whose answers are the stalest. An early answer is used only if it is under a second old, and its prefix, hashes and length are still the request's.
It can give no wrong block in any case, since a load makes its keys anew. A synchronous load would remove the last step too, but every running request would wait for the store.

## Where the milliseconds go

With those steps gone, [two aims were still missed](engine-figures.md). We timed each step, check, lookup and load inside real servers of DistilGPT2, on four cores of a busy machine.
These are the medians of what a first token spent outside the model, less the same for a plain server that took turns with it: 50 misses and 10 hits a trial. They are good only for steering.

| | A miss, ms | Checks in 50 misses | Another server's prompt, ms |
|---|---|---|---|
| Before | 9.6 | 53 | 23 |
| An engine is idle only after 25 ms (993abb14) | 8.4, 9.0 | 28, 26 | 21 |
| And its only request blocks on the store, for up to 10 ms a step (afb592f4) | 5.5 | 24 | 16 |

- **The list of tensors was a wrong guess.** It takes 1.5 ms for this model, once for each check, so we left it alone, and the check is as strong as it was.
- **Every gap between two requests counted as idleness**, so a check of 20 ms ran beside each request. Halving the checks gained only about 1 ms, which is within the noise.
- **vLLM polls by an empty step and a sleep of 1 ms**, so each lookup and load ended 2 or 3 ms late. Blocking can delay a second request by those 10 ms, once in the scheduler and once in the worker. An engine with other
  requests, or with data-parallel peers, never blocks.
- What remains of a hit is mostly its load: 28 MB over loopback in 9 to 15 ms. Beginning it with the lookup would gain about 2 ms and cost a copy, so we did not build that.
- **A slower decode was a wrong guess too.** Steps looked 10 to 20% slower with the connector. But a profile put the difference in the matrix products, which took 10.4 and 14.1 ms on two equal servers with the connector,
  and 12.8 ms on the plain one. The connector's own calls and vLLM's hooks for it take about 0.4 ms of a step of 22. So one pair of processes cannot resolve 5%.

## The handover

A decoder found a prefill server's blocks in 0 of 12 prompts: the answer left at once, and the saves waited for the next check of the weights. Now it finds 12 of 12.

| Option | |
|---|---|
| Return `True` from `request_finished` | That keeps the pages, and still sends the answer. |
| The decoder repeats its lookup for a while | It cannot tell a late save from a failed one, and the masters get all the repeats. |
| Send the token, and hold back only the reason for stopping | The front end needs both at once, to leave a stop token out of the text. |
| **Hold back the request's last output** | Chosen. vLLM 0.36 packs a step's log-probabilities beside its outputs, so those rows go with it. |

It waits for the names of its own values, whichever request is saving them, and asks for a check at once. Two holes showed as we listed the ways in which a chunk goes unsaved. A prompt that
vLLM's own cache has in full did not wait for its lookup, and with one token to compute it ended before it knew what to save. And a prompt of more than half the
cache lost its tail to the limit on pages that saves hold. Neither applies to a request that waits.

`wait_for_saves` is off by default because every answer would wait for a check and a save, which only a prefill server needs.

## A million tokens

On 8 ranks that is 131,072 keys. One timeout covered them all, began when the request was queued, and took the store for dead when it passed: the hit was
lost, and so were all others for a second.

- Keys go in batches of 4,096, and the timeout begins anew with each answer. They are made batch by batch, so a miss makes only the first.
- It begins when a thread takes the lookup up. One that had queued behind long ones began with almost no time left, and its failure rested them all.
  A silent store still ends the whole queue after one timeout, through the rest.
- A lookup that has had an answer keeps it, and rests nothing. SGLang's backend gains this too.
- Windows and states are searched from the end, so a hit asks for one batch of them, where it asked for every chunk's.

On four busy cores those keys took 0.7 s. Batches under the one timeout of 0.5 s found 118,784 of them, and with a timeout for each batch, all.

A binary search over chunks would need some 14 round trips and few keys. But eviction can leave holes, which only the load would then find.

## Metrics

vLLM carries a connector's statistics to its front end with each step, so an idle engine tells nothing new, and `owner_connected` is as of the last request.
`MultiConnector` finds the class that reads them by a registered name, and ignores the module's path. Unregistered, our first statistic would have raised in the front end.
