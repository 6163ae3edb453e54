# The closing check of release 0.2

## With disks and tags

[The second checker](independent-check.md) was run again, by one who wrote none of the disk tier, the tags or the new leases. **No answer was wrong, and no value was lost within what R covers. Floods still cost leases.**

All 42 scenarios ran with disks and with keys from `chain_keys` and `tagged_keys`, a third of them also with keepers. The 38 that need neither disks nor keepers also ran plain. Most pools with disks had 64 MiB, and a
killed machine came back with its own disk, an old copy or none. The disks were four times as large, and in memory in all runs but four. Six scenarios are new: orderly reboots of everything with R = 1 and 2, blackouts,
crashes of all owners, and handovers beside cuts with three and five masters.

| Code | Seeds | Runs that held | Operations | Faults |
|---|---|---|---|---|
| 5cb0145a to 899a8735: every scenario | 200000 to 200239 | 89 of 93 | 9,926,465 | 930 |
| ac0c9ff3 to 05f88d7d, after the fix of bug 325: about half of them | 200204, and 200301 to 200512 | 42 of 46 | 4,332,009 | 468 |

Most had 25 s of faults. The counts are of the runs that held, which had over 500,000 hits from disk. Of the other eight, five lost leases in a flood, and one was [bug 325](bugs/325-a-fenced-owner-follows-hints.md).
In two, the checker's operator gave `poolkv recover` without `--data-dir`. Those seeds passed once it followed the guide. Five more runs with disks, from seed 200601, held at 47da009a.

**What it cannot show.** With disks, an owner's bytes can only be bounded, since the status does not say what is in both tiers. Its copies are counted exactly. A kill loses no unsynced write. These runs had no named
namespaces, clears or quotas, which only the simulator covered.

### Leases in floods

`overload-5` ran three times and `overload` twice, on two or four cores of a busy machine. Here a master's stall excused nothing. No leader changed in any flood.

| Busy loops on the masters' one core | Floods | In which owners lost leases | Stalls that the masters counted |
|---|---|---|---|
| 4 | 6 | 0 | 0 |
| 12 | 5 | 0 | 0 or 1 |
| 32 | 5 | 5: all five owners in four of them, and two in one with three masters | 33 to 110 |

### Fresh seeds

The simulator ran 5,330 seeds from 20000000: plain, with each flag, with four sets of flags, and all those again with `--disks`. Nine failed.

| With | What failed | Seeds |
|---|---|---|
| `--disks --zones` | [Bug 326](bugs/326-copies-on-disks-stay-in-one-zone.md), which is open | 7 of 165 |
| The same | The p99 of reads grew 3.1 times | 21060042 |
| `--disks` | A save counted on a copy that the oracle had not seen | 21000222 |

In the last, the save had joined a load that read the copy 33 µs before the call began. The copy was intact on its disk, where the oracle did not look, and now does.

Before owners took copies back from their disks, 19 of 520 seeds with `--disks` had failed, 16 of them with `--kept-pools`. All passed afterwards, and none was looked into. That may hide a change of timing: in
20070004, an overload had cost a lease.

The list of promises lacked eight, of disks, handovers and chains' keys. The rest of this file is about the check before these features.

## The question for separate machines

Do direct restores, the new masters and kept pools keep every promise on separate machines, through power loss, cuts and an upgrade from 4dea12d?

One machine cannot answer that. Its processes share one clock, so a loan or a lease that wrongly compared two hosts' times would work. Its kernel closes the connections of whatever is killed, and its links
neither queue nor take time. All earlier runs on separate machines are from before these features.

Sixteen machines of two cores are the fewest that will do: five masters, so that two may fail; ten owners, so that most restores are remote and three zones have several each; and one that only watches.

## The answer

**They did, in two runs.** No answer was wrong, no value was lost, no event was left out, and every pool was empty at the end.

The workers and the rules were those of [the second checker](independent-check.md), run by one who wrote none of the product. The fleet was founded by 4dea12d, with R = 2 and pools of 96 MiB, and three hosts kept that
release's client throughout. Under load:

1. Half of the daemons were upgraded. All masters lost power, the fleet was split, and an owner lost power.
2. The rest were upgraded, the upgrade was finished, and all masters lost power again. Then workers began in named namespaces.
3. Owners with keepers were killed or restarted: one, a zone's, and all, also while every master was without power. A keeper was replaced.
4. A master and an owner each lost power in silence. Twice a zone of two masters and three owners did, and once those masters came back on empty disks.
5. A zone was cut off, both ways and one way. So were owners from the masters, and from each other. Links lost, repeated and reordered packets.

| | ba466957 | fa5201e6 |
|---|---|---|
| Reads and writes of keys | 4,388,329 | 2,937,764 |
| Direct reads, at least; those by a hint | 38,853; 12,378 | 38,035; 13,069 |
| Views held and compared again | 7,795 | 4,622 |
| Clears; those acknowledged | 240; 156 | 369; 265 |
| Kills and restarts of owners after the upgrade; pools dropped in them | 34; 0 | 34; 0 |
| The most by which a call outlasted its timeout | 0.13 s | 0.11 s |
| Core-hours | 9 | 7 |

The second run also had quotas, `locate`, `prefetch`, 39 orders to remove a namespace, and a flood during a master's power loss.

Each host kept putting and getting 150 keys, over nearly all shards. That took over 2.5 s only where the host was cut off from the masters or from half of the owners, or when all masters were down. With them down for 4 s
and all owners killed, it took 7.8 s at most.

**What it cannot show.** Each machine's clock was bounded against the watcher's by round trips, with 500 ppm allowed for drift, and each call was widened by those bounds. They were about 2 ms wide, so a read that is stale
for less than that can hide. A machine's clock went on through its power loss. With ten owners and two cores, the masters never gather their leaders as a large fleet's do. And no link was cut during `upgrade finish`
itself, which is where bug 311 lay.

**The status can mislead for a second after a restart.** While one master of five restarted, it said that a roll call waited for every owner, and advised to start every master. While owners were upgraded, it once said
that two others, both still of 4dea12d, could not exchange values. Neither was looked into.

## Clears in the second checker

It holds a clear, and an order to remove a namespace, as a delete of each key. Eleven made-up records show that it tells right from wrong there.

A wrong guess: that random clears among random cuts would do. They caught none of three sabotaged builds, since a clear must begin within a lease of the cut. So a new scenario cuts an owner off, clears at once, and reads
on every host. In 25 s it saw 300 stale reads without `await-clears`, and 498 without `await-every-shard`.

Of quotas, it checks only that a refused pin never takes effect, and that no pin is evicted. It does not check their bounds, the order of eviction, or KV events.

## On one machine

| Code | What ran | Seeds | Runs that held | Operations | Faults |
|---|---|---|---|---|---|
| Before the fixes of bugs 310 to 320 | All 41 scenarios of the second checker; nine again with keepers and namespaces | 101000 to 102008 | 50 of 50 | 10,234,811 | 684 |
| The same | The 15 storms of tests/faults, `kept-pools` and `clears` | 103000 to 103021 | 17, five at a second try | 2,464,167 | 290 |
| With the fixes of quotas and of bug 311 | Seven scenarios with keepers and namespaces; three storms, and `upgrade` | 104000 to 105003 | 10 of 11 | 2,102,015 | 171 |
| With the fix of bug 300 | `all-owners` twice, `all-owners-r1`, `clears` and `storm`, with namespaces; `clear-storm` and `kept-storm` | 104004, and 106000 to 106005 | 6 of 7 | 1,257,772 | 96 |

Each had about 45 s of faults. The counts are of the runs that held. The last `kept-storm` was stopped without a verdict, by a bug of the harness that is still open: `restart_in_turn` waits for health
while the pins of `fill_pools` keep the pools full. **The failure in the third row was [bug 300](bugs/300-a-tenant-never-reconnects.md).** A first try of those seven is void: the checker's director had been put at the simulator's low priority,
and made seven calls in half a minute.

**Three storms first failed for want of cores.** `calls-storm`, `operator-storm` and `operator-storm-5` shared one scheduling group beside some 150 others on 16 full cores. Their masters logged stalls of 150 to 350 ms
throughout, and the owners were not ready within a minute. That is taken for [bug 43](lanes.md#starved-masters). The same seeds passed with a group each. In `overload` and `overload-5`, the floods beside 32 busy loops
still cost all owners their leases, and the four beside fewer cost none.

**Two more failed by the harness's own bugs**, and passed on the same seeds once those were mended:

| Storm | What happened | Now |
|---|---|---|
| `kept-storm` 103011 | Workers were paused for a crash that then proved unsuitable, and were never woken. | They are woken either way. |
| `clear-storm` 103012 | A crash waited for `poolkv_owner_pool_kept`, which needs the root, while another fault kept most masters dead. | Under such a fault it waits 5 s, and goes on. Every pool must be kept at the storm's end. |

## The simulator

The same 50,100 fresh seeds, from 10000000, ran before the fixes of quotas and of bug 311, and again after them. Half were plain, and the rest had `--clears`, `--kept-pools`, `--upgrade`, `--backups`, `--quotas`,
`--zones` or `--overload`. Aborts cut up to 1,000 from the first pass. The final code, whose sweeps are timed otherwise, passed 4,800 more with `--clears`, from 11000000.

| With | What failed | Before | After |
|---|---|---|---|
| `--upgrade --clears --kept-pools` | A master aborted: bug 311 | 4 | 0 |
| `--quotas --kept-pools` | A flood evicted a value within its quota | 8 of 1,500 | 4 |
| `--zones` | The p99 of reads grew more than threefold, from 3 ms to as much as 27 | 14 of 1,500 | 14 |
| `--backups` | A put was seen that the oracle had not seen committed | 1 | 0 |

The last, seed 10044530, was not fixed: its timing changed. Two histories had met, and in one shard the false side's master went from its own entries to the true side's, and then led. The oracle ignores what that master
applies, so the alarm was false, and the answer right. But R12 says that no replica gives up an applied entry. Both sides had used the same term, which may be why it could not tell.

## The list of promises

It was read against the guarantees, the users' pages, the protocol and the main pages for operators. It lacked eleven promises, of kept pools, verified views, shed saves, quotas and the engines. It named three tests
that do not exist, and called bug 27 open. V6 says that vLLM's scheduler never waits, but a lone request now blocks it for up to 10 ms, which the list now says.

## The tests that changed since 9bc00030

| Change | As strict? |
|---|---|
| `test_a_reset_in_the_callers_process_does_not_wait_for_the_store` let any wait with a timeout pass | **No.** It now allows 10 ms. |
| `hogs_cores` on `test_a_rolling_restart_under_the_main_job` and `test_a_request_costs_what_a_real_owners_does` | Their loads, limits and assertions are the same, and both always run. They no longer meet other tests' load. |
| Four sabotages of clears left the simulator | Unit tests must catch those. |
| `AHotChainIsCachedBitByBitFromItsStart` expects one block a read, and not eight | Yes. It follows the design, and is as exact. |
| The `calls` workloads also clear, locate and prefetch | Yes, though each older call gets a sixth fewer turns. |
| The scenarios get a copy of the environment; moves and renames | Yes. No number or assertion changed. |
