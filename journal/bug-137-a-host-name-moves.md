# Bug 137: a host that takes over a running master's host name never succeeds it

**Found by** a tester of the operator's tools, who followed the guide to the letter.

**Open.** The guide, the status and the log now give a way on that keeps the fleet serving, but it takes two more orders.

**How it showed.** The masters were listed by host name, and a new host was given the name of an old one whose master still ran. The guide said to leave that master until it exits, and it never did.
The tool saw only the new host. So the status said that shards had no leader, and with one master it advised `--format`, for a fleet that served.

**The cause.** A name is looked up only while there is no link to it. The links to the old host stay up, so the root's leader still finds the old disk at the master's address.

**What was changed.** The guide has a procedure for this: add the new host by its IP address, which the fleet follows like any new address, and go back to the name once the old master has exited.
The status no longer says that such a master is catching up. It, the empty master's log, and both messages that advise `--format` name this case and say what to do.

**The tests** are in `test_host_names.py`. `test_a_host_that_takes_over_the_name_of_a_running_master_succeeds_it` is expected to fail. The others show the way on, with one master and with three, and the advice.

**The cost.** None.

**What is left, and why.** Two fixes were thought through, and neither was built.

- *Drop a link once its name stands for another address.* If two names move together, the old hosts lose each other while they still have the votes, as in [bug 99](bug-99-old-hosts-lose-each-other.md). A mistake at the name server would stop a fleet that now serves through it.
- *Keep the link, and dial the new address too.* Only the root's leader proposes a successor, and that may be the old master itself, as it always is with one master. It would have to follow its own name, which many hosts answer from their own `/etc/hosts`.
  And the owners' name servers may give the old address for as long as they cache it, so the only master could exit before any owner can find the new one.

An order with an IP address has neither trouble, since it is one committed fact that reaches every node. Kubernetes is not affected: a StatefulSet starts a pod only once its namesake is gone.
