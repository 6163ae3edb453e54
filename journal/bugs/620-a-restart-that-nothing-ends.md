# Bug 620: the advised command did not end a restart that had become a drain

**Found by** a check of the operator's tools, under a real systemd.

**How it showed.** `systemctl restart` of an owner without a keeper drains it. With a last copy it stayed, and its log advised `systemctl kill`, which did nothing.

**The cause.** Since [K50](K50-signals-from-nobody.md) a repeated signal is ignored, and both commands send SIGTERM.

**The fix.** The log and the manual send both signals, which works whichever came first. To heed a repeated SIGTERM would give values up whenever a container's runtime sends it again.

**The test.** `test_the_advised_commands_end_an_owner_that_stays`
