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
has finished. An engine in its caller's process does not poll: it [repeats a report that a failed step dropped](bug-87-interrupted-step-loses-a-load.md), and a polled report belongs to no known step.

Our first guess for step 1 was the connector's `on_new_request`. But vLLM calls that on the scheduler's thread, mostly just before `schedule()`, so it gains only for
requests that queue, whose answers are the stalest. An early answer is used only if it is under a second old, and its prefix, hashes and length are still the request's.
It can give no wrong block in any case, since a load makes its keys anew. A synchronous load would remove the last step too, but every running request would wait for the store.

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
