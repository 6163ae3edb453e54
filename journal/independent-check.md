# The independent check

**The problem.** Tests by the code's authors share its blind spots, and the simulator runs neither
the client, the daemons, TCP nor a file system. So [tests/faults](../tests/faults) and the models
`grants.pml` and `put.pml` were made from the promises, the documents and the programs' output,
without reading the implementation.

## What it found

| | Found by | Outcome |
|---|---|---|
| **A stale read.** A worker in a time namespace compared its owner's lease deadline with a shifted clock. With the owner stopped, it read the old value after the overwrite was acknowledged | by hand, with `unshare --time --boottime -3` | such a worker is refused (c1e7f0a) |
| **An owner that never came back.** A flipped bit in a SYN's window scale left a control link that moved 300 bytes a second. Keepalives got through, so nobody closed it | `flip_bytes`, once | a link that trickles is closed (b75113d) |
| **Every put refused, with a healthy status.** The same on links between owners, which the first fix had missed | `spoil_new_connections`, written to do that damage on purpose: 2 seeds of 3 | dc42814 |
| **Gets that failed for good, with a healthy status.** A trickling link between owners was closed only if bytes piled up on it. Under one light reader none did, and gets still ended in `Retry` 75 s after the healing. No answer was wrong | `network`, seed 302, at c9035df. `trickles` now does it on purpose, and fails there | a link on which pull after pull is given up is replaced (d878d2c); reads resume in about 4 s |
| Owners of a fleet whose masters were all formatted anew waited for ever, and said nothing | by hand | they exit with status 3 (c6ee452) |
| With about 12 runnable threads for each core, masters kept deposing each other for over a minute with no fault in force. No answer was wrong | 2 runs on an overloaded machine | open: masters need cores |

Writing the models showed eight rules that the first draft of the protocol left out, each good for a
stale read, a false `Refused` or a leak. They were in the code before it first ran. Among them: a
clearing covers a fence only once that owner's lease has run out; a get that joins an earlier lookup
needs the lease to hold still; a fenced writer must say `OutcomeUnknown`. They are now `BREAK`
variants. The grants model has 3,150,516 states and 17 rules, the put model 43,580 and 12.

Tried by hand, and sound: a view that outlives its client or all its process's descriptors; an owner
or a worker in another pid namespace; another master's disk; one disk formatted by mistake, also with
all masters restarting; 150,000 pinned values and one of 64 MiB through three rounds of a killed
owner and a wiped master.

## Can it fail?

Daemons from `PRESET=sabotage`, each run with one safeguard off (`POOLKV_WITHOUT`):

| Without | Scenario | Violations |
|---|---|---|
| `await-revocations` | `network` | 32 keys not linearizable |
| `await-old-leases` | `network` | 12 |
| `leader-lease` | `network` | 8 |
| `void-old-epochs` | `network` | 4 |
| `fresh-not-found` | `network` | 2 |
| `honour-read-leases` | `processes` | 655 held views changed, 403 reads of wrong bytes |
| `await-all-copies` | `owner-storm` | 5 saved keys could never be read |
| `apply-once` | `network` | 10 saved keys could never be read |
| `check-route` | `stale-routes` | no put succeeds at all, which shows little |
| `withhold-vote` | `disks` | 1 saved key could never be read; an earlier `master-storm` showed nothing |
| `keep-undecided`, `check-incarnation` | two storms each | **not caught**; the simulator catches both |

## Choices

- **Unknown outcomes are tokens, not open-ended operations.** A storm leaves thousands, and each
  open-ended one can double Porcupine's search. A put that somebody read ends at that read; the rest
  are spent only by a step that needs one. That is a little lenient, so one family of keys is pinned
  and never deleted, and has no excuse at all.
- **An eviction is matched by key and size**, and sizes are random, so it excuses one value and not
  every later not-found of its key.
- **Half the workers are hasty**, with timeouts from 0.1 to 100 ms. With 1 s alone, a cut-off host's
  threads all wait on writes during the one second in which a stale read could happen.
- **Power loss on one machine** is ext4's shutdown call on a loop device. SIGKILL keeps the page
  cache, and would pass with no `fdatasync` at all.
- A wrong guess: the first sabotage runs caught nothing, which looked like a blind checker. Those
  daemons had been built before they read the switch.

## The first runs

At ee23411 every promise held in every run:

| | Operations | Faults |
|---|---|---|
| One machine: all 12 scenarios, in 14 runs of `--seconds 170` (seeds 201 to 214) | 7,040,752 | 1,223 of 36 kinds |
| 12 machines: 3 masters, 9 owners, R = 2 | 553,318 | 17 |
| 14 machines: 5 masters, 9 owners, R = 3 | 410,283 | 15 |

On one machine that was 1,165,036 puts (101,552 with an unknown outcome), 164,605 deletes and
5,711,111 reads, with 1,111,817 views and slots hashed again after being held. There were 340,620
evictions, 94,547 repairs, and 1,853 losses, none in a run that kept within R-1 machines. A quarter of
the puts and a sixth of the reads failed, as they may: faults were in force much of the time, and the
hasty workers ask for the impossible.

The separate machines were virtual, with 2 cores each. They lost power singly and all masters at
once, came back with wiped disks, and were partitioned both ways and one way. With R = 2 they were
also paused. With R = 3, two owners and two masters twice lost power together, packets were lost,
repeated and reordered, and three masters' clocks were set an hour ahead.

Before that, while the system was still changing: 71 runs on one machine, three of them with
AddressSanitizer's daemons, with 14,296,093 operations and 3,072 faults. Four failed as told above.
And the same two set-ups on separate machines at 02aeffa: 1,591,728 operations and 38 faults, with no
violation.

Two false alarms were the harness's own. A worker that started while its owner was down gave up at
once. And a worker that was stopped while it was still starting its threads did not write that stall
down, so its calls seemed to take 30 s; faults now begin only once every worker is at work.

## Again, after the work on speed and overload

That work let a leader outlast a lapsed lease, delayed writes, made evictions lazy, had `if_absent`
look first, and copied blocks out while others arrive. Six scenarios were aimed at it: `stalls`,
`small-pools`, `overload`, `dead-holders`, `large-storm` and `trickles`. One violation was found, the
gets that failed for good above. After its fix **every promise held**:

| | Commit | Operations | Faults |
|---|---|---|---|
| One machine: all 18 scenarios, in 20 runs of `--seconds 100` (seeds 401 to 420) | be186ef | 12,396,811 | 1,109 of 40 kinds |
| The same with `--seconds 80` (seeds 501 to 520), after the last fix to the daemons | 6955dcd | 10,657,104 | 851 of 40 kinds |
| 11 machines: 3 masters, 8 owners, R = 2 | 6955dcd | 606,410 | 17 |

One run of each twenty had `--encrypt-data`, and one `--spin 1ms`. At 6955dcd there were 613,022
evictions, 57,009 repairs and 776 losses, all of those in `disaster`. The separate machines lost power
singly and all masters at once, and were paused, wiped, partitioned both ways and one way, and given
lost, repeated and reordered packets.

Also at 6955dcd:

| | Result |
|---|---|
| `test_rolling_restart.py` for 45 s, at loads 1 and 4 | 83 restarts. No wrong answer, no pin lost, and no failed call on another host. Byte hits fell to 42% and 30%, against an ideal 75% and 74%, since pools were emptied all the time |
| 67 tries by hand to get in at a master's or an owner's port, or to pass for a master: no certificate, another fleet's, another role's, and the role secret's overheard name with guessed secrets | none got in. A replayed hello is answered, and closed after 5 s |
| `docs/operations.md` on three fresh machines, with a rolling restart, a replaced disk and a retired owner | worked as written. Their systemd ran in a container, so a reboot and `journalctl` were not tried |
| Each of the 11 fuzzers for 2 minutes | nothing found. The five slowest made only 34,000 to 45,000 runs each |

Three faults were the harness's own:

- **A false alarm.** In `overload`, a pinned key was replaced by a save and then evicted. Between the
  two lay a plain put with an unknown outcome, which nobody read. If it landed it took the pin away,
  and the model had no way to say so. Such a put may now drop one pin before a save that replaces
  (e40b2fa). That is a little lenient, since the same put may also explain a `match`. In return
  `dead-holders` looks at the pin of each value that a save has replaced: over a thousand at 6955dcd.
- **No verdict.** With 16,000 calls in flight on 2,000 keys, the search had not ended after two
  minutes. A flood now has 12,000 keys of its own.
- **A check that saw little.** Half of `dead-holders`' rounds found no value on the silent owner. Its
  values were unpinned, and shared their keys with the flood. Now 19 to 84 of each 100 lie there.

## Late owners and slow masters

A revocation now takes force when the lease before it ends, and a slow master hands its shards over.
Dropped packets bring about neither, since they soon stop the sender too. So [a relay](../tests/faults/inject/relay.py)
delays the masters' streams, whole and in order. At 8cab51f **no answer was wrong**:

| Scenario | Runs | Operations | Faults | |
|---|---|---|---|---|
| `late-owners` | 6 | 1,499,408 | 277 | |
| `late-evictions` | 3 | 3,972,478 | 135 | |
| `late-storm` | 4 | 1,219,851 | 136 | masters among busy loops handed 20 groups over |
| `slow-masters` | 7 | 3,157,750 | 152 | a slow master began to hand over 34 times |
| the other 18, and two storms of lost packets | 20 | 4,492,694 | 534 | `overload` failed |

**Repair starved under a flood.** In `overload`, seeds 1 and 635, a value was still short of
copies 60 s after the healing. Nine puts in ten are refused meanwhile, pulls between owners are given
up, and pools that are three quarters empty say that they are full. It failed in 2 runs of 5, and in 1 of 3 at
b271bea, so it is older than this work. The failures had four or five runs on 12 cores; with fewer, a
repair still took 48 s. An owner's window had counted tiny writes by their bytes and not by the 4 KiB that
each takes, so pools filled with pending puts (e80082e). At aab7e76 five runs at once on 12 cores held,
seeds 1 and 635 among them.

**A starved master kept its shards.** One that ran for 10 ms in every 210 was often deposed before it
handed over. It was given the shards back some seconds later, still starved, and once kept them for the
remaining 50 s. Counting a master's own lateness as lag (aab7e76) was not enough: one that ran for 3 ms
in every 103 still led 4 groups after a minute (`slow-masters`, seed 703), and was handed groups while
it starved (`starved-master`, seed 1). That lateness now counts four times (935582f), and both seeds hold.

The model has one renewal under way, and does not tell a revocation that waits for other traffic from
one that is on the link. `late-evictions` is aimed at that gap. The scenarios can fail:

| Daemons | Scenario | Keys not linearizable |
|---|---|---|
| without `await-revocations` | `late-owners`, `late-evictions`, one round each | 32, 35 |
| masters' clocks 30% fast, so that a lease ends a little early | the same, for 20 s | 9, 16 |
| masters' clocks 4.5% fast, which is allowed | the same, for 90 and 150 s | none |
| without `await-old-leases` | `slow-masters` | 3; none until an owner was deafened at each handover |

The first table of sabotage was run again. Nine rows were caught as before. `withhold-vote` was **not
caught**, in two runs of `disks`, and the last row was not tried.

## The last pass

At 935582f **every promise held**, and no run was repeated. `make test-faults` passed, and `late-owners`
still catches daemons without `await-revocations`, on 32 keys.

| | Operations | Faults |
|---|---|---|
| One machine: all 23 scenarios, in 35 runs of 60 to 200 s, seven at once on 30 cores | 18,168,773 | 1,042 of 49 kinds |
| 9 machines: 3 masters, 6 owners, R = 2 | 2,237,231 | 16 |

One run had `--encrypt-data`, and one `--spin 1ms`. The only losses were 137 in `disaster`. The separate
machines lost power singly and all masters at once, and were paused, wiped, partitioned both ways and
one way, and given lost, repeated and reordered packets.

- **Handing over is slow.** A starved master took 9 to 23 s to lead nothing, and one whose packets were
  delayed by 150 ms took 35 s. Milder starvation than the two rations above was not tried.
- **The check has one excuse**, for a group that a starved master wins in an election of its own. It was
  not needed: by their logs, none of the 21 starved masters led again once it had led nothing.
- **A run that is cut short can raise a false alarm.** It stops following events before it stops its
  workers, so their last not-founds lack their evictions. Such a run has failed already.
  [missed-evictions.md](missed-evictions.md) has the proof, and the fix.

## Disks' identities, late orders and sliding pins

The documents had come to promise things that no scenario tried, so five were added: `successions`, `damaged-fleet`,
`late-orders`, `slides` and `long-streams`. The check also had a hole. Every reset that was told before the next full
repair excused a loss, so a repeated order that emptied a recovered shard would have passed. Values are now pinned on
every shard before that order, and must be there after it.

At 7509c50 **no promise was violated** in any run that came to a verdict. Each scenario ran on a virtual machine of
8 cores, beside one other.

| | Seeds | Runs | Operations | Faults |
|---|---|---|---|---|
| `overload` | 50000 to 50199 | 200 | 73,837,580 | 547 |
| `small-pools` | 50000 to 50099 | 100 | 5,716,972 | 1,183 |
| The 31 others that are no storms, one round each | 50000 to 50003; to 50013 for `successions` and `late-orders` | 144 | 16,410,239 | 605 |
| The 11 storms, for 75 s | 50000 to 50004 | 53 of 55 | 14,848,556 | 1,501 |
| Nine storms and `slow-masters`, for 120 s, and the two runs that are missing above | 50100 to 50104; 50000 | 52 | 25,522,419 | 2,180 |
| **All 44 scenarios** | | **549** | **136,335,766** | **6,016 of 85 kinds** |
| 12 machines: 5 masters, 7 owners, R = 2, for 7 minutes | | 1 | 1,290,356 | 15 |

The only losses were 313 in `disaster`. Two storms had no verdict, because the harness crashed when it came to damage
a disk that was still empty. The last 52 runs have the fix (2367b7c).

Of the separate machines, all masters lost power together three times, and one master and two owners did so alone. There
were four partitions, one of them one-way, and two pauses. Three masters were destroyed, two of them at once, and replaced on
empty disks. The record has one note for all those faults, so `if_absent` was free to replace a value throughout.

**What it found.** No answer was wrong.

- **A restore among many pins comes up short, with no fault in force.** With 40% of a pool pinned, a chain as large as the pool
  stopped early in 6 tries of 24, after a wait of 2 s. The wait is back to 0.1 s (4ff3424), but 4 tries of 24 are still short:
  [scattered-pins.md](scattered-pins.md). This is open. `long-streams` was written to demand the whole chain, failed on three
  seeds of three, and now checks only the answers that it gets.
- **A disk that is put back can be retired in a fleet of three masters too,** where the guide had said so only of large ones.
  By the logs, the last leader sees the empty disk first. The status says what to do, and that works.

**Can the new scenarios fail?** One run each, with one safeguard off:

| Without | Scenario | |
|---|---|---|
| `reset-as-seen` | `late-orders` | after the late order, the groups do not come back with their disk |
| `new-disk-new-id` | `successions` | the old disk does not exit |
| `count-empty-disks` | `damaged-fleet` | the status never asks for the reset |
| `retire-for-good` | `successions` | **not caught**; the simulator catches it |

A late tool sometimes ends without sending its order again, so not every run of `late-orders` delivers all three. No scenario
delays a `recover` on its way, or checks that saves are shed before reads. In 18 of `overload`'s 200 runs no put was refused.

## After the fixes of bugs 1 to 54

A second recorder and checker, which shares no code with tests/faults, gained 13 scenarios for the requests and faults behind those bugs. On 3b8f549
they showed bugs 2, 4, 6, 7, 9, 13, 29, 32 and 33. Its 42 scenarios and our storms then ran on fresh seeds while the fixes landed, from 1dc9270 to c4ecb0c:
186 runs of up to 30 s, with 32 million operations and 1,895 faults. Only 40 of them had the fix of bug 18, and seven ran on c4ecb0c.

**No answer was wrong, and no value was lost without cause.**

| Found | Outcome |
|---|---|
| Five masters that were starved alike changed leaders, and owners lost leases (`overload-5`). | That is what remains of [bug 43](bugs/43-groups-go-round.md). |
| After a reset of some shards, the root waited for `recover --without`, as the status said (`lost-shards`, seed 940017). | The fleet was right, by [bug 15](bugs/15-empty-disk-gives-up.md). The guide and the harness's operator now give that order. |

Both harnesses' operators give `recover --without` only where the status asks for it. Ours also has to do so before it deletes its ballast, as `disaster`
showed with seed 2. And it gives a stopping owner the second signal only if that says that it stays, while another fault is in force.

## After the roll call

The second checker's operator learned to give `recover` on each master's host, and to add the removed masters that the printed command names. No rule changed. Each run had 120 s of faults,
and most shared 13 cores with six or seven others. `storm`, `storm-5`, `disks`, `old-hosts`, `procedures` and `stops` had seeds 81001 to 81010, in the first three rows. In the last row all 36 scenarios
had seed 84001. No run was repeated.

| Commit | Runs | Operations | Faults | Broken |
|---|---|---|---|---|
| fc5a9c4b | 44 | 14,745,710 | 2,139 | `old-hosts` 81001: *resumes*; `procedures` 81003: *resumes*; `procedures` 81004: *resumes*; `old-hosts` 81004: *unaided*; `disks-4` 82001: *unaided* |
| e5a6be12, nearly | 16 | 5,502,930 | 803 | `old-hosts` 81007: *unaided* |
| the same, with the first fixes of 184 and 185 | 33 | 10,131,795 | 1,282 | none |
| deddea71 | 38 | 16,018,811 | 1,391 | `overload` 84001: *load*; `overload-5` 84001: *load*; `overload` 85001: *load* |

**No answer was wrong, and no value was lost without cause.** The first six breaks are [bugs 183 to 185](bugs/183-185-the-roll-call-waits.md), which are fixed.

**Bug 186: load moves all shards of a small fleet.** At deddea71 one master leads them all. When the masters share a busy core, it is the busiest, and hands all 48 to an idle peer, which then fares the same.
Owners lose their leases each time, so that is [no longer the default](one-leader.md#why-it-is-not-the-default). Two more runs of 80 s, side by side on six cores each, are in the last row:

| `overload`, six floods | Floods that changed leaders | That cost leases | Of those, with no stalled master |
|---|---|---|---|
| One leader (seed 85001) | 4 | 5 | 2 |
| `--spread-from 0` (seed 85003) | 0 | 2 | 0 |

**A status that may be false.** On a starved machine, `test_another_host_may_fall_silent_while_a_slow_master_is_replaced` once saw the status call a shard lost, though no master logged that. The retired host had just begun
to lead one group, and the tool did not have its address. That is a guess at the cause.

## After the last fixes

A checker that wrote none of them read the fixes of bugs 183 to 185, and found [two losses](bugs/187-188-a-floor-outlives-its-log.md) that no run had shown. It fixed those itself, and nobody else has read that fix.
Then `storm`, `storm-5`, `disks`, `old-hosts`, `procedures` and `stops` ran for 120 s on fresh seeds, up to 15 at once on 28 cores. No rule changed, and no run was repeated.

| Commit | Seeds | Runs | Operations | Faults | Broken |
|---|---|---|---|---|---|
| e29e636b, without the four commits before it | 87001 to 87010 | 60 | 21,757,602 | 2,976 | `stops` 87007: *timeouts* |
| e29e636b | 87011 | 6 | 2,101,457 | 316 | none |

**No answer was wrong, no value was lost without cause, and *unaided* held.** The one break was the checker's own. Its worker did not end at SIGTERM, because the handler set a `threading.Event` whose lock
the same thread held. The stacks show that, and the record shows that the worker's calls went on returning.

The tests that changed with bugs 183 to 185 are as strict as before, or stricter. `AnOverworkedLeaderKeepsItsGroupsThoughNotForEver` allows no handover for 25 s, where the test that it replaced allowed several.
But it no longer lets the overwork follow the groups to their next leader.

On the code of the first row, 10,000 fresh seeds of the simulator passed, from 8700000, and so did 2,000 with `--backups`.

## After kept pools, zones, lanes and the credit

The second checker gained a switch that gives every owner a keeper. Its storms and procedures then also crash any number of owners, again while they start, send SIGUSR2, grow pools and replace keepers.
None of those excuses a loss. Two new scenarios kill all owners at once, with R = 2 and R = 1, and one loses a zone with its pools. No rule was loosened, and no run was repeated.
Each run had 60 or 70 s of faults, and up to eleven shared 16 cores.

| Commit | What ran | Seeds | Runs | Operations | Faults | Broken |
|---|---|---|---|---|---|---|
| db681318 | All 39 scenarios once. With keepers: `storm`, `storm-5`, `hosts`, `disks`, `procedures`, `stops` and `all-owners` on four seeds, and eight others on one | 91001 to 91004 | 74 | 14,373,294 | 1,655 | none |
| d9077236 | Those seven and `all-owners-r1` with keepers; `storm` and `zones` without | 91005 | 10 | 1,656,219 | 226 | none |
| 9bc00030 | The same | 91006 | 10 | 1,695,646 | 202 | none |

**No answer was wrong, and values were lost only in `disaster`.** Among the faults were 238 crashes of one or more owners with keepers, 61 announced restarts, 27 replaced keepers and 18 lost zones. No sound pool was dropped,
and the slowest exit at SIGUSR2 took 1.8 s. At db681318, 5,000 fresh seeds of the simulator passed, from 9100000, and so did 1,000 with `--kept-pools`, from 9200000.

**Floods still cost leases beside 32 busy loops.** `overload` and `overload-5` had six cores to themselves, and no leader changed in any of their eight floods. The masters counted stalls in both floods that cost leases,
so those got no verdict. That is [what is left of bug 43](lanes.md#starved-masters).

| Busy loops on the masters' one core | Floods | In which all five owners lost leases | In which none did |
|---|---|---|---|
| 4 | 4 | 0 | 4 |
| 12 | 2 | 0 | 2 |
| 32 | 2 | 2 | 0 |

This checker does not try a damaged table, another fleet's pool, or heirs under a majority of backups, nor that an announced restart moves nothing. Its new scenarios have not been run on sabotaged daemons.

**The tests that changed since 58c6b336** were read by one who wrote none of them.

| Change | As strict? |
|---|---|
| `test_control_load.py` no longer killed a master over real owners | **No.** `test_real_owners_look_up_few_copies_after_a_failover` does so again, and holds them to the synthetic owners' bound. |
| The simulator's nemesis counts a retired disk as spoiled while its master hangs | Yes. It leaves out only runs that lose two disks of three, which no promise covers. |
| The simulator excuses rot and late transfers from an owner's earlier run | Yes. Two excuses need a kept pool, and what a run knows of rot always ended with it. |
| `test_starved_masters.py` first waits until the shards are led evenly | Yes. Its load, limits and assertions are the same. |
| The harness restarts an owner with `--fresh`, unless the test saw it end or asked for a crash | Yes. The tests of drains that time out, and the older scenarios of tests/faults, have no keepers. |
| The chart's tests of drains set `keepPools` to false | Yes. Drains under reading engines remain in the upgrade from the last release. |
