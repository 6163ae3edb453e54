# Bug 813: owners that have left in order hold up a roll call (open)

**Found by** a check, in the fix of [bug 705](705-a-cold-backup-needs-one-owner.md).

**How it shows.** Two holders run, and three cache-only owners have come and gone by SIGTERM. The only master restarts, and waits for `poolkv recover`. So it does if three of five owners were drained and stopped, but not removed.

**The cause.** They stay listed as silent, and a roll call counts every listed owner.

**What we tried.** The narrowest rule that ends the stall: those that have left in order do not count while *every* live owner is present. The master then restarted. But a deleted pin came back in three runs of three, so we took the rule out.

**Why it failed.** In one run the routers leave, and the master crashes. In the other it is backed up at that moment, the holders are cut off, the routers return and delete a value, and the backup is restored while they are away.
The master reads the same disk, and hears the same holders say the same. If it serves in the first run, it answers wrongly in the second. There most of the listed owners remember something later, so [the guarantees](../../docs/guarantees.md#what-is-assumed) call it safe.

| Other options | Why not |
|---|---|
| Leave out every silent cache-only owner | It passes the same run, and more. |
| An owner removes itself as it stops | We had thought it safe. It keeps the guarantee's words, since the list shrinks, but passes the same run. |
| Excuse them only if the holders are the same processes, or have their records | In that run they are, and do. |
| Undo the fix of bug 705 | That was a wrong answer, and this is a stall whose way out the status prints. |
| After a stop in order, the master marks its disk, and owners tell which of its runs they have met | It might cover a planned restart of an only master, but no crash. It needs a new mark, a new field and a new model, and was not built. |

**Meanwhile,** `poolkv remove` owners that have gone for good. Only an operator can know that, and [the status](870-wait-beside-a-departed-router.md) names them. Nothing is lost.

**Tests.** `test_a_master_restarts_after_routers_have_left` is expected to fail. `test_a_backup_awaits_routers_that_may_have_returned` is the second run, which any fix must pass.
