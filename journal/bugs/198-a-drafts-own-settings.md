# Bug 198: a draft's own settings were in no key

**Found by** a reading of the connector. No release had it, since 0.1 refused drafts.

**How it showed.** Two engines whose drafts had `"kv_cache_dtype": "fp8_e4m3"` and `"fp8_e5m2"` shared their pages. vLLM describes both as bytes with one scale, so the
pages' format does not part them. The model checks each guess, so wrong pages of a draft cost speed, and can change what a seeded request samples.

**The cause.** Keys named the method and the draft's model, and nothing else of `--speculative-config`. For every other configuration, a field is in the key unless it is listed.

**The fix.** That rule now holds for this one too. The number of guesses and the way to accept them are listed, and part no servers.

**The test** is in test_vllm_models.py, on the stand-in. Without the fix the second engine hits.
