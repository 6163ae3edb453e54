# Bug 35: cancelled calls lived on at the owner

**Found by** the review of 3b8f549's clients and owners.

**How it showed.** With one shard stopped, cancelled reads without a timeout held a whole pool, and 4,096 of them used up a client's
mailboxes, after which its calls failed for healthy shards too.

**Cause.** The owner was never told. It worked on each request until its deadline, a year away. So it did for a dead worker's puts
and deletes.

**Fix.** A client cancels each request that it drops unanswered. The owner's alarms know which request's deadline they are, so
`Cancel` simply makes that deadline come now, for reads, reservations, commits and deletes alike. A worker's end does the same
for all its requests. A write that has gone to its shard is still decided.

**Tests.** `test_cancelled_calls.py`, and `OnlyTheRequestThatIsCancelledEnds`.

**Cost.** A new request, in layout 9. Each deadline has an entry in a second index. A put whose worker dies before it has been sent to its
shard is now given up.
