# Checks that had been loosened

By 3b8f549 fifteen checks had been made to pass over something, and most of them hid a bug. This is where each stands.

## Strict again

| Check | It let through | Now |
|---|---|---|
| `long-streams`, and the simulator's `stream_every_value` | a short restore (bug 30) | Both demand the whole chain. In `long-streams` it may end early only at a block that was replaced meanwhile. |
| test_bad_copies.py | `save` had become `put` (bug 5) | It tries both, as does `test_a_save_over_a_bad_copy_survives_the_good_holder`. |
| test_python_memory.py | a released memoryview (bug 28) | `test_a_released_memoryview_keeps_its_bytes_until_it_is_gone` is back. |
| The checker's `may_replace`, and `dead-holders` | `if_absent` replacing any value after any fault (bug 6) | It takes an eviction that was told, and never ends a pinned value. |
| Copies, counted only in the last audit | bugs 4 and 7 | *copies* also looks at writes as they are acknowledged. |
| The checker's `unpinners`, and its evictions | a lost pin; a not-found long before its eviction | The first is gone. An eviction excuses nothing from before the last count of events that lacked it. |
| Restarts of `poolkv events`, and of owners after a reset | bug 42; an owner without a link | One `poolkv events` runs throughout, and the owners must join by themselves. |
| `late-orders` | a tool that merely exited | The order's packets must be seen to pass. |
| The simulated operator | `recover`, whether or not it was asked for | Only when a master's log asks, and the disks that it names are gone. |
| Progress, judged only after healing | one link that stays down (bugs 7 and 9) | `repair_with_two_masters_apart` and `overwrite_with_an_owner_apart` leave it cut. |
| Faults that could not be injected | a scenario was only skipped; a fault that found no victim left no trace | Where `CI` is set, the first fails. Where faults strike one at a time, each is tried until it has struck. |
| The fuzzers | evictions, fetches, repairs and orders | [They reach those.](fuzzers.md) |

## Right as they are

**`slow-masters` does not demand a handover from a master with a slow link.** To an owner, such a master looks like the one that has the most work, and
the mechanism that deposed both cost 85,000 leases in one run of 40 s ([who-leads.md](who-leads.md)). That broke P7, that no leader changes because of
load. No promise asks for this handover: R2 names a leader that has no disk, is out of reach or is starved, and the guide says that a slow link is the operator's to deal with.

But the scenario had stopped asking anything of the fleet while the link was slow, and a master that kept its shards without serving them would have passed.
Now every shard must save and answer meanwhile.

**The harness corrects an owner's `--masters` once half of its addresses are wrong.** It used to correct every daemon's at every move, which hid bug 31. The
step that is left is one that the guide asks for, and it is taken as late as the guide allows.

**The harness, the simulator and Chaos give `poolkv recover --without` where it is asked for.** That is the price of [bug 15](bugs/15-empty-disk-gives-up.md):
an empty disk used to stand in for the order. None of them gives up a sound disk. The simulator and Chaos name only disks that are gone, and the harness only
masters whose disk it has damaged or replaced at some time in the run.

## Still an excuse

The simulator judges a rotten local hit twice. For the calls that copy, whatever matches its checksum is judged as it is. For a view, which nothing
verifies, the rot is undone first, so only a wrong value would show. That is [bug 27](bugs/27-stray-writes.md), which has a test of its own.
