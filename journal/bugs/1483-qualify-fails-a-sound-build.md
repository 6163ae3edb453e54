# Bug 1483: `qualify` failed a sound build in its own environment

**Found by** a tester of LMCache and the tier, on whole servers.

**How it showed.** With `VLLM_API_KEY` it ended at a 401, and with `--disable-log-stats` it said that loads had failed.

**The cause.** It knew only a key among the arguments, and it reads a metric that the flag turns off.

**The fix.** Its servers get a key of its own, and lose that flag.

**The test.** `test_a_build_is_refused_until_it_is_qualified_and_then_hits`, which now has both.
