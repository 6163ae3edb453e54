# Bug 1536: `poolkv recover` ignored `POOLKV_FLEET`

**Found by** a tester of the operator's tools.

**How it showed.** A master took an order that was meant for another fleet, and gave its owners up.

**The cause.** The command parsed the id, and passed it to nobody.

**The fix.** The order's file has the id, and a master of another fleet refuses it. The file is JSON that lives for one
command, so no format changes. A master that has no fleet yet cannot tell, and takes the order. So does one of 0.4.

**The cost.** None.

**The tests.** `test_an_order_for_another_fleet_gives_nobody_up`.
