# The daemons under ThreadSanitizer, with faults

CI runs only some end-to-end tests on that build. To run anything else on it:

```sh
make PRESET=tsan everything
TSAN_OPTIONS=log_path=/tmp/race POOLKV_BUILD=build/tsan .venv/bin/pytest tests/faults tests/regressions
```

A daemon that is killed takes its exit status with it, so look for files of that name.

We ran a round of each of 17 scenarios, `storm`, `owner-storm` and `master-storm` for 45 s each, and about 170 cases of tests/regressions. **No race was reported**, and
every promise held in the scenarios.

Six regression cases failed. Two floods were not worked off in time, and two tests measure an owner's memory, which the sanitizer multiplies.
The other two showed [a race in their test](flaky-tests.md). In `calls`, the sanitizer ends the C++ worker's forked children when they start a thread,
so that build says nothing about forks.
