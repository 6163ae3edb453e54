# Bug 54: an owner's certificate could read the status

**Found by** the review of 3b8f549's security.

**How it showed.** `/status.json` on a master's HTTP port answered to the `owner` certificate, which the control port refuses.

**The cause.** The HTTP server only told a certificate from none.

**The fix.** It asks for the role: a monitor, an operator or a master. The monitor is new. It may read the pages and can open no link, so Prometheus no
longer holds the key that can give orders, which was part of bug 49. The Debian package also gives masters a user of their own, since an owner could read their key.

**The tests.** `test_only_monitors_operators_and_masters_read_the_pages` and `test_a_monitor_can_give_no_order`, in tests/cluster/security/test_strangers.py.
At 3b8f549 the first gets the status with the owner's certificate.

**The cost.** Credentials that were made earlier have no `monitor` folder, and the operator's still work for scraping. The chart's value `credentials.operator` is now
`credentials.monitor`. Nothing else was tried.
