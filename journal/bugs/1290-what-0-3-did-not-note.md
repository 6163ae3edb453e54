# Bug 1290: release 0.3 did not note where its keeper was

**Found by** listing what [the proofs before format 13](../finding-a-left-pool.md#before-format-13) cannot tell.

**What it takes.** All of these, and a value is lost only if all its holders do the same.

1. The upgrade is not finished, and the owner cannot see the host's processes.
2. The last run to write the witness record of the owner's socket was of 0.3.
3. The pool is with another keeper all the same. Either that run had a `keeper` other than `SOCKET.keeper`, and the setting has been changed, or a later run had another socket, and was of 0.3 or had another `state_dir`.
4. A keeper's socket lies at the new path, or the owner has a disk and has crashed.

**Why no rule can be right.** Take two hosts. On one, 0.3 runs with the keeper A, whose folder the next container lacks. On the other it runs with B. Both owners crash, and on the second host so does B. On both, a keeper starts at B, and then 0.4 with B.
Release 0.3 writes its keeper's path nowhere: not to the root, the witness record, the disk or the socket's folder. So the two successors read the same bytes. The first must wait, and the second is a crash with unchanged settings, which must not.
The pair for an earlier socket is alike: 0.3's record names no run, so the one that an earlier run has left looks like the predecessor's.

| Option | Verdict |
|---|---|
| Infer nothing from what 0.3 has left. | No loss remains. But each such container would wait after a plain stop under masters of 0.3, and for an operator after a power cut. |
| Compare more times, and look for the socket that a crash leaves. | It would catch some returns to an earlier socket, and neither pair. |

**The test.** `test_a_keeper_that_0_3_had_at_an_unusual_path_is_noticed[second]` is the first host.

## Closed in 0.5

The first option was taken, since [no owner runs under masters of 0.3 any more](../only-format-13.md). Only a fleet that comes straight from a crash or a power cut now waits for an operator, once.
`test_an_operator_can_say_that_the_pool_is_gone` is the second host.

**An attack on that** still lost values. A run of 0.3 with another keeper had taken the pool's id from the disk, and crashed with unwritten values. Then 0.5 came to the first keeper, and took its outdated pool for the last run's, since 0.3 notes no run in a pool.
But a kept pool has seen every commit that its own run has written into a label. The first draft only compared the two, and failed its test: a run that crashes in its first second has left no later commit.
So beside a disk, such a pool counts only if the predecessor has closed that disk, as a restart does, and no label has seen more. After a crash the operator's word is needed, even with unchanged settings.
The test is `test_an_outdated_pool_does_not_pass_for_the_last_runs`.
