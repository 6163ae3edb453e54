# Bug 832: behind LMCache, one model in two folders shared nothing

**Found by** a check of the connectors.

**How it showed.** A server on a copy of the folder got no hit.

**The cause.** The path was in the name by which LMCache knows the model.

**The fix.** That name has only the layout. The salt already names the weights and the configuration.

**The cost.** LMCache shows a digest as the model's name.

**The test.** `test_servers_share_through_lmcache_whatever_the_models_path`
