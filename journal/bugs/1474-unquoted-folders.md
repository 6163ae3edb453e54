# Bug 1474: printed commands did not quote folders

**Found by** a tester of the guards.

**How it showed.** With a space in `--dir`, the `poolkv down` that `poolkv up` printed failed. The `touch` that a waiting
owner advised made the wrong file.

**The cause.** Only the roll call's advice quoted its arguments, by a function of its own.

**The fix.** `shell_word` in `base/text.h` quotes every folder, socket and name that goes into a printed command. A word
with control characters or invalid bytes is written as `$'...'`, so that it survives the log.

**The cost.** That last form needs a shell such as bash.

**The tests.** `Text.*` and `test_the_commands_that_up_prints_work`.
