# Bug 912: an extensible cache changed the keys

**Found by** holding other stores' bug reports against the connector.

**How it showed.** On CUDA, vLLM 0.36 makes its cache extensible by default, and `--kv-cache-memory-bytes` turns that off. Two servers that differed only in memory shared nothing.

**The fix.** The keys leave out `enable_extensible_kv_cache`. It can narrow the choice of a layout, but the layout is in the keys itself. The test is
`test_engines_share_whether_or_not_their_cache_is_extensible`.

**Still open.** In such a cache each layer has a storage of its own, so a batch of copies takes an operation for each.
