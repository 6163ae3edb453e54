# Bug 1564: a partial rollback shared under a declaration

**Found by** a tester's reading of the source, and shown by the test below.

**How it showed.** Two packages changed together and were declared equal to the old build. A build that took one back shared with both, though nobody had vouched for that mixture.

**The cause.** `POOLKV_EQUAL_BUILDS` paired each package by itself.

**The fix.** A key has one name for a rank's whole build, and a declaration pairs those. The log keeps each package's digest, so that `differences` can name it. A declaration can now also cover a library that was added or removed.

**The cost.** A value that 0.4 printed matches nothing, or is refused if it has a version.

**The test.** `test_builds_share_once_they_are_declared_equal`
