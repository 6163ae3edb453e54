# Bug 137: a host that takes over a running master's host name never succeeds it

**Found by** a check of the operator's tools, which followed the guide to the letter.

**How it showed.** The masters were listed by host name, and a new host was given the name of an old one whose master still ran. The guide said to leave that master until it exits, and it never did.
The tool saw only the new host. So the status said that shards had no leader, and with one master it advised `--format`, for a fleet that served.

**The cause.** A name is looked up only while there is no link to it. The links to the old host stay up, so the root's leader still finds the old disk at the master's address.

**What was changed.** The guide has a procedure for this: add the new host by its IP address, which the fleet follows like any new address, and go back to the name once the old master has exited.
The status no longer says that such a master is catching up. It, the empty master's log, and both messages that advise `--format` name this case and say what to do.

**The fix.** Masters go on asking for each other's host names, and their own. If one leads elsewhere than its link, they keep that link and dial the new host too, where the root's leader then finds the successor.
If only another voter's name server knows, [the root is lent to it](147-a-successor-cut-off-from-the-root.md). An owner asks again once the root has another disk at an address than the one that answers it.
The only master cannot go too early, since no group is handed to a master that owners do not reach.

**Not chosen.** To drop a master's link once its name has moved. If two names move together, the old hosts lose each other while they still have the votes, as in [bug 99](99-old-hosts-lose-each-other.md).

**The tests** are in `test_host_names.py`.

**The cost.** Each master asks for each host name once a second, and has a link to itself.

**Still open.** An only master that answers its own name from `/etc/hosts` needs the procedure above. It goes on serving meanwhile. It has no sign of the new host, nor that of it. Only the owners could tell it,
and then whoever answers one owner's name lookups could retire the fleet's only disk. We did not build that. `test_it_succeeds_an_only_master_that_still_finds_itself_under_that_name` is expected to fail.
