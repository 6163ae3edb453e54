# Bug 804: a second restart undid the fence after all

**Found by** a check of the fix of [bug 773](773-a-watchdog-undoes-a-fence.md).

**How it showed.** An owner that was fenced while it hung joined again at its second restart.

**Cause.** A start removed `SOCKET.hung` at once.

**Fix.** That was the third loss from a cure for a stall. So owners no longer have a watchdog, and [K23](K23-lasting-faults.md) is open for them.

**Test.** `test_an_owner_that_hangs_beside_its_keeper_ends`, which is expected to fail.
