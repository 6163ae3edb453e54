# Bug 842: the manual's shutdown does not end amid a drain

**Found by** a tester of the operator's procedures, in the first fix of [bug 811](811-a-drain-ends-beside-another.md). Nothing is lost.

**How it showed.** All owners were stopped at once. One that was being drained stayed for its last copies until the masters had gone, and the manual stops those last.

**What became of it.** The way out that this waited for lost pins, and is undone. So it is **still open**, with the cause of [bug 723](723-a-stuck-drain-holds-the-host.md), and the owner now stays after the masters too. The manual says to end drains before a shutdown.

**The test** is `test_all_owners_stop_amid_drains`.
