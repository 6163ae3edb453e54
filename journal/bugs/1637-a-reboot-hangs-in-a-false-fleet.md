# Bug 1637: the advice to reboot owners of a false fleet hung

**Found by** a tester of the gate for last copies.

**How it showed.** After one put in the false fleet, SIGTERM did not end the owners, since their disks were foreign and
their masters gone. After a hard reset and `poolkv reclaim-disks`, all pins were back.

**The fix.** [The manual](../../docs/operating/disasters.md) says to force the stop, and to restart the keepers. No test
follows those words, and the status still says not to restart such owners.
