# Bug 421: ranks on two LMCache servers got each other's heads

**Found by** a check of the connectors.

**How it showed.** Two tensor ranks, each with its own server in `lmcache.mp.server_urls`, stored four chunks as four values, not eight. A hit then gave wrong tokens.

**The cause.** LMCache numbers a rank within its own server, so both were "0 of 1". That is sound only while the servers share no L2. We denied three of its options and took all others.

**The fix.** `lmcache/_options.py` lists the options that are known to be harmless, and refuses any other by name. More than one server is refused.

**What else was considered.** To put the server's place into its keys. The scheduler sends all servers one lookup with one salt, so that means replacing LMCache's lookups,
for a layout that `PoolKVConnector` serves already.

**The old blocks.** `KEY_EPOCH` is now in the keys of every backend, so nothing that 0.2 saved is found. That serves bugs 422 to 424 too.

**The cost.** That layout no longer starts through LMCache. Every engine's cache is cold once, after the upgrade.

**The tests** are in tests/integrations/test_lmcache_options.py. One fails when LMCache reads an option that is not classed.
