# Bug 3: `poolkv wait` passed on a dead owner

**Found by** the independent check of 3b8f549.

**How it showed.** After an owner was killed and started, about one `wait` in twenty returned at once. The next restart lost values.

**Cause.** The root counts a dead incarnation as live for 1.5 s, and kept showing its last report. Only two things
made the status unhealthy meanwhile, and neither looks at incarnations: the masters' reach was one short, and a new process
that has chosen no fleet is listed as joining. Once the new process had checked in under the fleet's id, it filled the
reach and was no longer listed. Until its registration was applied, the status was that of a healthy fleet with the old incarnation.
A paused owner passed likewise for a second.

**Fix.** The root's leader stamps its answers to heartbeats, and the owner echoes the stamp. That proves that this very
incarnation ran after that moment, however late the heartbeat comes. `poolkv wait` requires of every owner a proof from after its own
start. `poolkv status` requires one over a link that is still open. The rule that every shard has the root's latest roster then does the rest.

**Tests.** `test_wait_does_not_pass_on_an_owner_that_has_just_stood_still` and
`test_owners_that_are_killed_in_turn_with_only_wait_between_lose_nothing` fail on the old daemons. `status_test.cc` has the rule itself.
The rule is in the tool, which the simulator does not run, so it has no sabotage switch.

**Cost.** `poolkv wait` on a healthy fleet took 0.49 s instead of 0.02, and after a restart 0.7 s as before. With 600 owners it should take
about two seconds, which was not measured. Its `--timeout` is at least 3 s. Heartbeats and their answers have eight bytes more.
