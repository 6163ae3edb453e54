# An order that has worked reports a failure

**Found by** the audit of 3b8f549's tests and documents.

**How it showed.** `test_a_master_that_is_well_can_be_replaced` failed now and then with "this master does not lead the root".
In one operator's storm, `remove-master` worked and reported a failure, and a repeat said that there is no such master.

**Cause.** The tool sends an order again until it has an answer, and believed the first. That could be a refusal by a master that had
just stopped leading, or the answer to a second copy of an order whose first had worked. A second copy of `remove` could also fence an
owner that had started since. And the order went to any master that led a root, a stray one too.

**Fix.** A master that does not lead says nothing. The root remembers its last 1,024 orders by their nonces, and answers a copy as it did
the first. It also remembers the names of the masters that it has removed, so removing one again succeeds. The tool gives an order
only to the fleet that its status shows, and waits 30 s for the answer to one that it has sent.

`recover` and `reset` now send their order as soon as a link is up. So a tool that wakes late always sends it, and the scenario
`late-orders` demands that again.

**Tests.** `fleet_state_test.cc` and `tests/cluster/operating/test_giving_orders.py`.

**Cost.** An order begins with one look at the status. The root's snapshots have two more fields.

**What remains.** If only a stray master answers for two seconds, the tool has no way to know that it is one.
