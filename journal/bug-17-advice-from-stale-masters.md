# Bug 17: masters that had missed a change of members advised orders that lost values

**How it showed.** The masters that ran knew only of former members. They advised `recover --without` or `reset` for masters
that were indeed gone, and the tool took the order while the newcomer with the latest writes was only down.

**The cause.** The tool learnt who the masters are from the very disks that were out of date.

**The fix.** The tool refuses both orders until every master that could know better has been heard, or named in `--without`. It
knows of those from the root's state, from the stopped groups' logs, from its own `--masters`, and from the owners, who now
tell their list to any master with an older one. The logs and the status advise no order while a master is unheard that the
disks know nothing of. Otherwise their advice names every master that is unheard.

That the tool hears a master is not enough, since the others may not. So they give a voter up only in a census that includes
every master that the tool heard.

**Tests.** Those in `tests/regressions/test_giving_masters_up.py` that speak of a newcomer, `OrdersTest`, `MembersTest` and
`recover.pml`. The sabotage switches are `hear-every-master` and `hear-whom-tool-heard`.

**The cost.** The wire format changed. `recover` now needs every master of the fleet back or named, as `reset` did, and an address in
the tool's `--masters` that is out of date must be named or left out.

**What is left.** If the tool's list is as old as the disks, and no owner that knows better reaches any master that runs, nothing
shows that there is a newcomer. The order is then taken, and the newcomer's writes are lost.
`test_no_order_is_taken_while_nobody_could_tell_of_a_newcomer` shows that, and is expected to fail. Refusing every order until
each owner has been heard or named might close it, and was not tried.
