# Bug 922: without a quorum, every call waits out its timeout

**How it shows.** Ten seconds after two of three masters were killed, each `match` that is not exact, each restore and each `save` still waited for its whole timeout. An engine could have recomputed at once.

**The cause.** A key whose leader is gone waits for a quorum, and nothing told an election from an outage.

**The fix.** An owner counts the masters that answer its check-ins. Once they have been too few for any shard's quorum through ten renewals, such calls fail at once, and reads that wait give up. Gets and puts still wait.

The lack of a lease would be the wrong sign: a host that is cut from one leader has none, and quorums serve all its restores. A time would be wrong too: an owner that was paused has heard nobody for long, and will within a millisecond. So renewals are counted. Five were too few: a killed master's link closes at once, and the last leader's leases outlasted them, so a `save` still waited after a `match` had given up.

**What remains.** A `save` that began within those two seconds waits for its timeout. So does one while most masters answer and still cannot elect, as in a roll call.

**The test.** `test_calls_give_up_and_name_the_reason`, and the switch `give-up-without-quorum`.
