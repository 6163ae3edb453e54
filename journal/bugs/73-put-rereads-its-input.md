# Bug 73: `poolkv put` read its input from the start

**Found by** a check of the operator's tools.

**How it showed.** `{ read header; poolkv put key -; } < file` saved the whole file, header and all. With a socket as its input it failed.

**The cause.** It opened `/dev/stdin`, which opens a file anew.

**The fix.** It reads the descriptor that it was given, and fails if that is closed.

A check of that fix found that it failed on a pipe that does not block. It now waits for one.

**Tests.** `test_a_put_takes_only_what_is_left_on_its_standard_input` and `test_a_put_waits_for_a_pipe_that_does_not_block`.

**The cost.** None.
