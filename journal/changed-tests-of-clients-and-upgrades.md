# The changed tests of clients and upgrades

A model that wrote none of these changes compared the tests with those of release 0.3. It did not run `tests/deploy`, the engines' tests or the fault harness.

| Tests | Verdict |
|---|---|
| Ways of cancelling | As strict. Every way is kept, and now runs on two writes and two reads, with no expected failure. A paused read seldom has memory yet, so the test that cancels amid a copy carries that half. |
| Reads into buffers, now polled | As strict. Those that were deleted tested buffers that an awaited read no longer has, or code that is gone. |
| 763, K12 | Looser, as accepted limits. Each asserts what does happen, and the way around it. |
| The fault harness's awaited commit | **Was looser**: any `InvalidArgument` fell back to a blocking commit. Now only that for a slot with arrays does. |
| `poolkv reset` in tests and faults | Gone with the command. The status's new words are checked where its old ones were. |
| Clients and owners of 0.1 and 0.2 | Gone with their admission. The refusal is tested, five times for the hit of 0.1. |
| Moved from 0.1 or 0.2 to 0.3 | As strict, but for the next row. |
| Bug 544's former fleet | **Was looser**: 0.3 notes a former fleet itself, so the bug's state never arose. A test begins at 0.2 again. |
| An older client's copy from the other holder | It may repeat on `Retry`, as the guarantees allow. It now has a time limit. |
| Bug 130 | Looser: its expected failure is by a race now, so a fix would go unnoticed. The case with 0.3 passes unmarked. |
| Quorum reads, made-up values, the pool's hits | As strict. They count keys in place of messages, with the same numbers. |
| Kept pools | As strict. One row demanded bug 901, and the other fleet's pool must now also come back whole. |
| Credentials | As strict. The links' tests load their files as of 36 hours ago, and still demand that a handshake refuses an expired certificate. |

The test of a second CRC of zero put a value before the fleet was whole, and was once refused for too few machines. It now waits for the fleet first.
