# Bugs 770 to 773: flaws in the fixes of K23 and 18

**Found by** a tester of [the watchdog](bug-K23-lasting-faults.md) and of [the witness records' fixes](bug-18-old-backups.md#the-records-own-gaps), which caused them.

| | How it showed | Cause | Fix |
|---|---|---|---|
| 770 | A keeper restarted while its owner hung. The watchdog ended the owner, and its pins were lost. | Only the hung thread looked at the keeper. | The watchdog polls the keeper's link itself. |
| 771 | An upgrade emptied a pool and a disk. | Release 0.2 had left a `SOCKET.fresh` in place. | It counts only if it is later than the last run's socket, or else than the folder's last change. |
| 772 | With syncs of 200 ms, a delete was acknowledged unsynced. | It may need two, but waited only 250 ms. | It waits twice as long. A start that finds a record makes one sync and not four. |
| 773 | An owner was removed or replaced while it hung. Its restart joined again, and fenced the replacement. | Any start takes its name, but nobody had asked for this one. | The watchdog leaves its incarnation in `SOCKET.hung`. If that is fenced, the next run exits with 3. |

**Tests.** `test_an_order_that_release_0_2_has_ignored_is_void`. The case of 772 needs syncs that take between 125 and 250 ms, which busy cores do not keep to, so it was only run by hand.

**Cost.** A folder that begins to hang holds writes up for half a second, once. The four syncs of a first or fresh start count as one, so writes in that moment may not wait.

## Bugs 803 and 804

A tester of these fixes found both.

- **803.** A clean stop after `SOCKET.fresh` was made changes the folder, so the order was taken for an old one. The stop now leaves a dead socket and touches the order, which 0.2's does not. The test is `test_the_next_start_is_fresh`.
- **804.** A start removed `SOCKET.hung` at once, so a second restart undid the fence after all. That was the third loss from a cure for a stall. So **owners no longer have a watchdog**, and the fixes of 770 and 773 have gone with it.
