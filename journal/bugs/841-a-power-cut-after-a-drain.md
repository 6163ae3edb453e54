# Bug 841: a power cut just after a drain loses old unpinned values

**Found by** a check of power cuts. Release 0.2 has it too.

**How it shows.** With R = 1 and sound disks, three cuts just after `poolkv drain` lost 73, 0 and 5 of 160 values. A cut 2 s later lost none, and nor did three tries with R = 2.

**The cause.** That of [703](703-a-power-cut-after-a-move.md): only pins are synced before `Adopt` commits, which ends the old holder's row.

**The fix** is [former holders](../former-holders.md): the old row stays named until the new one is synced, so no move waits for a disk. The test is `test_old_values_outlast_a_power_cut_amid_a_drain`.

**Tried, and undone.** `ArrivingPins::prepare` took unpinned values too, so that they were synced before `Adopt`.

1. For orders that `Repairs::is_drain` accepts. The test still lost 40 of 40. The likely cause, not traced, is that the orders reach the target before the news of the drain.
2. For every order whose holder still has its copy (`!is_missing`). That passed the test, the unit tests of disks, pins, drains and stops, and 300 seeds of `--disks --kept-pools`.
   But [810](810-pins-wait-for-a-bad-disk.md) returned. With one slow target and one sound one, a drain of 2,000 unpinned values had not ended after 25 s, where it took 6.5 s without the change (one run each).

**What was not tried.** The second, together with a preference for prompt disks in all moves: `is_poor_for_pins` in `repair_targets.cc` covers only pins. Drains to slow disks alone would still go at their pace.
