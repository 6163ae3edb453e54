# Bug 1481: no declaration covered a release of Transformers

**Found by** a tester of LMCache and the tier, on whole servers.

**How it showed.** `differences` printed no value for `POOLKV_EQUAL_BUILDS` if Transformers had another number.

**The cause.** A model's configuration has `transformers_version`, which went into the keys as a setting.

**The fix.** It is left out with the configuration's path, in both engines. The build's name has it.

**The test.** `test_builds_share_once_they_are_declared_equal`
