# The tool took a stray master for the fleet

**Found by** a review of the fix of bug 1.

**How it showed.** One master of three had been formatted by mistake, as in [bug 1](01-owner-joins-a-stray-fleet.md), and the other two were silent for two seconds.
`poolkv drain` said that nothing depended on an owner any more, which still had the only copy of a value. `add-master` gave its order to the stray master, and succeeded.

**Cause.** After its patience, the tool went by whoever had answered. In a stray master's fleet no owner holds anything.

**Fix.** The tool counts the addresses on its own list that the answering fleet does not know. If they outnumber all the masters that this fleet has or has removed, it
gives no status and no order, and says why. A drain goes on waiting.

**Tests.** Three in `tests/cluster/operating/test_giving_orders.py`. The two with a stray master fail without the fix.

**Cost.** A master's status has one more field. A fleet of one does not answer to a list that has two more addresses at which nothing runs yet.

**What remains.** A list that reaches into another whole fleet with the same credentials can still mislead the tool. For a list of one address, see [bug 1](01-owner-joins-a-stray-fleet.md).
