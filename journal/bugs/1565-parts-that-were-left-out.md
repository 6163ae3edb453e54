# Bug 1565: a patch to some files that we rely on needed no qualification

**Found by** a tester's reading of the source, and shown by the test below.

**How it showed.** A vLLM with a changed offloading connector, model runner or layer of adapters counted as a tested release. Such a build shared only with itself.

**The cause.** Those files were not among the parts.

**The fix.** They are now, with the files that define and batch inputs in both engines. The wheels of vLLM 0.31.0 and 0.32.0 for GPUs and for CPUs agree in all of them.

**The cost.** A build with a patch there must be qualified, and cannot use the tier or LMCache.

**The test.** `test_what_makes_keys_moves_adapters_or_calls_a_connector_is_a_part`
