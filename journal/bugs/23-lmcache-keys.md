# Bug 23: LMCache's keys named neither the weights nor the adapter

**Found by** the review of 3b8f549's engine integrations.

**How it showed.** Two vLLM servers had an LMCache server each, joined only by poolkv. After one reloaded its
weights, or served a LoRA request, the other gave wrong tokens. So did the first, from LMCache's own memory.

**Cause.** LMCache keys a chunk by the model's path, the rank, the tokens and `cache_salt`. It also stores a
chunk as its step ends, so a write to the weights that came with no call got through as well.

**Fix.** `NamedLMCacheConnector`, a subclass of LMCache's connector, gives LMCache a salt that is a digest of the
weights, the configuration, the adapter and the request's own salt. It plans the stores itself, and passes them
through the quarantine of poolkv's own connector, whose handling of updates and adapters it shares. The adapter in
LMCache's server refuses any other key. It knows ours by a prefix of the model's name, since a request can bring
any salt.

**Tests.** `serving/test_through_lmcache.py`, on real servers. With LMCache's own connector, and an adapter that
takes any key, five of them give wrong tokens. `test_keys_that_do_not_name_the_weights_are_refused` finds
each of its keys when the refusal alone is taken out.

**Cost.** vLLM needs another `--kv-transfer-config`, and earlier chunks are never found again. Other engines get
nothing from poolkv through LMCache, and LMCache's own tools need `"benchmark": true`. Mamba layers, draft models,
pipeline parallelism, `MultiConnector` and three of LMCache's options are refused. Stores wait for a check, and hold
their pages meanwhile. LMCache's quotas see a digest for a tenant. The time was not measured, and nothing ran on a GPU.

**Not chosen.** Writing the digest into the request's own `cache_salt`: LMCache copies that once, before the adapter
is known, and would go on storing a running request's chunks under it after a reload.

**Found later.** A pause that empties the cache answered 500 if it came during a load, since the request kept the loaded pages.
The connector now takes them back before a reset, as poolkv's own does. `test_a_pause_empties_the_cache_while_requests_load`
failed without that. See also [the stalled server](stalled-lmcache-server.md).
