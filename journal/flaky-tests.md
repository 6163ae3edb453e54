# Tests that failed now and then

Each was traced to its cause. None was cured by a longer limit, except Chaos's wait for a master that is held down.

| Test | How often | The cause | The cure |
|---|---|---|---|
| `test_the_backup_of_a_master_that_a_shard_has_left_does_not_lead_it_too` | 6 of 120 | It took the first unanswered get for the end of a dead master's leases. But a holder's grants come up to 40 ms after a put, so a get could go unanswered while the leases had a tenth of a second left. It then counted some of that master's own keys among those that must survive its backup. All six failures had more keys in one round of gets than in the next. | It asks the status which leases the reader lacks, and now demands every key of the other shards. |
| The same | 1 of 100 | It waited until one master led three shards. The likely cause is that other shards were still moving then. | It waits until all five masters have their three and no others. |
| Any test that had killed a node | 1 of 100 | At the end, the harness waited once more for the number of that process, which by then another one had. | It waits once. |
| `test_a_lost_fleet_ignores_an_absurd_reset_and_obeys_a_sound_one` | 2 of 2 under ThreadSanitizer | It connected just after the reset. An owner then starts afresh, and has no socket for a moment. | It connects before. A test in test_recovery.py had the same gap, and waits until that owner is ready. |
| Tests that connect just after an owner's restart, or a reset | 2 of 7, in one of them | The owner had no socket yet. | The harness waits for the socket, and for nothing else. |
| `test_the_right_disks_can_go_back_one_at_a_time_while_workers_save` | 5 of 150 | It cut the power right after a put, and demanded that the first right disk have that put. Two disks of three are enough for a commit. Each time, the second disk ended the stop. | It waits until all three disks are idle before the cut. A second test has a first disk that lags. |
| The simulator without `abstain-below-floor` | Always, at some commits | Every change shifts what the seeds do, and 5,000 of them seldom reached that rule or `fresh-quorum`. | Unit tests catch both switches. |
| Fault scenarios on a machine with ten times more work than cores | 8 and 10 of 113 | Their masters stood still for 0.2 to 0.4 s, several times a second, and so kept no lease. With cores, all 113 passed. | None: they need a machine of their own. See [bug 43](bugs/43-groups-go-round.md). |

## Those that the audit of 3b8f549 named

| Test | The cause | The cure |
|---|---|---|
| `test_owners_take_nothing_from_the_leaders_of_another_fleet` | The system | [Bug 1](bugs/01-owner-joins-a-stray-fleet.md) |
| `test_a_master_that_is_well_can_be_replaced`, and *operator-storm* | The system | [An order takes effect once, and says so.](bugs/order-reports-failure.md) |
| *calls-storm* | The system | [Bug 32](bugs/32-handshake-without-a-deadline.md) |
| The simulator's `--overload` | The system | [A lap is cut short within a frame.](bugs/lap-overruns-within-a-frame.md) |
| Chaos, seed 7770901 | The system | [Bug 14](bugs/14-removed-voter-counts.md) |
| Chaos, 10 other seeds of 9,600 | It waited 30 s for a leader that was held down for 80, by design. | Every group must still be in place, with a leader, within 30 s. Only its return to its first voter may take the longest hold-down besides. |
| `test_leases_that_fill_a_pool_refuse_puts_until_they_end` | A value was evicted before its get. | It puts that value again. |
| `twin_of`, in test_recovery.py | `free_port()` gave one port twice. | A port stays claimed for as long as the process that got it runs. |
| `test_a_failed_pull_has_the_source_recheck_its_copy` | The pull from the bad holder was withdrawn before it failed. | The good holder is paused meanwhile. |
| `test_alerts_and_dashboard_use_metrics_that_promtool_accepts` | A master that leads nothing lacks some metrics. | It waits until that master leads. |
| The simulator's seed 2950 | The check | [A late drain is ended first.](bugs/late-drain-in-the-simulator.md) |
| The rolling restart, `test_masters_are_added_replaced_and_removed`, and *refounding* | Five runnable threads for each core | None: they need their cores. See [bug 43](bugs/43-groups-go-round.md). |

## Found by the first run of the shorter cycle

| Test | Cause | Cure |
|---|---|---|
| `MorePullsThanASourceTakesAtOnceFailNoLink`, under ThreadSanitizer | Since `026faa97`, a link counted as within a chunk while its listener ran. One that brought tiny values slowly then looked clogged. | It leaves the chunk first. The test failed in three runs of three, and then passed. |
| `Lifetime.CallsCarryOnWithTheNextOwner` (K51), in 3 runs of 600 on overloaded cores | The test. A client fails its calls to a dead owner first, and ends its local hits a moment later. A hit in between is as right as one before the death was noticed, since the serving lease still runs. | It waits for the hits to end. |
| `snapshot_file_fuzzer` | A snapshot could name any format as the fleet's, and the next write then stopped the master. | The codec refuses such a field. |
| `test_slow_readers.py` | Its set-up deleted each value that was placed on the reader. That restored the tie, so the reader was chosen for ever. | Those values stay until the set-up has its own. |
| `trickles` | Requests went at 64 bytes for each 200 ms, and came up to 3 s late. Late answers kept the source from counting as silent. We first blamed spoiled stripes (`6ebc615e`), but it failed again. | A link whose window stays under 1 KiB for two sweeps is replaced. With the fault made longer, no get failed in nine runs; before, some did in four of six. |
| `test_a_bad_copy_is_reported_and_fetched_anew_within_the_call[restore]` | The system, in 5 runs of 43 under load. A worker reported two bad copies. The owner dropped the first, and the next read waited for it while holding the second, which then proved bad too. That was answered "no source", and ended the prefix. | The worker is told to ask again. |
| `test_a_request_costs_what_a_real_owners_does[views]` | Starved synthetic owners put twice as many requests into a frame. | It has the cores to itself. |
| The same, near its limit of 25% | The benchmark sent a fifth more frames than real owners. It commits blocks of 1 MiB in turn, while the test's small ones are committed together. | The test gives it `--small-blocks`. In one run it then sent 6 to 8% fewer. Its default is unchanged. |
| `test_a_rolling_restart_under_the_main_job` | [Saves were shed without need](bugs/261-263-saves-shed-without-need.md). It also fails with under one core, which its load fills. | The system; and it has the cores to itself. |
| Any scenario of `test_the_promises_hold`, with "Bad address" before it began | Threads start the scenarios while pytest sets and removes a variable for each test. Python starts a child with `vfork`, so its `exec` read the list of variables while that moved. A loop that does just this failed 144 times of 6,069. | The children get a copy of the environment: none of 13,348 failed. No other thread that starts processes outlives its test. |
| `test_one_wrong_block_of_any_group_or_stage_would_be_noticed[llama4]` | It swaps the last block that each group saved, but batches are saved side by side, and any could be noted last. Some other swaps change the log-probabilities and no token. | The blocks are listed in the order of their tokens. |

## The control benchmark against real owners

`test_a_request_costs_what_a_real_owners_does[copies]` once missed its 25% by 0.4. It added real hosts' local hits only with views, so with copies it compared 22
probes with 25. And 4 s of random chains gave from 24.6 to 28.6. It now counts those hits, and draws for 20 s. The benchmark's frames stay a fifth above real owners'.

## An owner that ended without a word

Once, on a very busy machine, a paused owner of `test_an_owner_that_has_called_on_a_backup_does_not_stop_the_good_masters`
was found dead. Neither its log nor the kernel's had anything, and 50 more runs passed. It is not traced. One guess is a
signal that was meant for an earlier process with its number: `Node.kill` went by the number alone, and the machine has 32,768.
So a test whose node had ended by itself could kill another test's. The harness now compares the process's time of birth
(`tests/cluster/test_harness.py`). That this was the cause is not proven, so a crash is now reported with its exit status.

## A thread that nobody joined

`test_credentials_are_replaced_in_three_rounds` failed under ThreadSanitizer whenever the machine was slow, in 8 runs of 8 on four cores.
An owner that stays away for two seconds is summoned on a thread, which the master joined only at its next summons, and so not at
its exit. That thread is now detached. The harness says with which status a daemon has ended, and shows its log.

## A get of 9.4 s in the scenario *calls*

One run had a get of a Python worker with a timeout of 2 s that took 9.4. Its record was not kept, so the cause is inferred. The first guess was a forked
child, which notes no stalls, but the log's name ruled that out. The second was the record's own write, which is timed with the call. It took 12 ms at most.

In eight more runs on crowded cores, the latest call by far was an awaited stream that had 1,024 tiny blocks at hand. It was 1.97 s late, and the check allows 2.
Such a prefix is rare there, since any deleted key ends it. With 1,400 blocks that all exist, on two crowded cores, three runs took:

| | Alone | Beside a thread that computes, as each of those workers has |
|---|---|---|
| A stream that blocks | 0.01 to 0.03 s | 0.03 to 0.08 s |
| An awaited stream, with one run of the event loop for each block | 0.5 to 1.4 s | 1.4 to 8.0 s |

No step waited for a block. A stream is documented to give a block at hand however late it is, so the check had counted the caller's own turns against the library.
The awaiting caller now closes a stream 32 blocks after its timeout. The check, its limits and the other callers are unchanged, and those still take every late block.

An awaited stream goes through its queue's thread for each block. Taking the blocks at hand in one turn would spare that, but only tiny blocks would gain much,
and it would change the code that keeps [a lost block](bugs/164-a-lost-block.md) from being taken for the next. It is not built.

## Two stalls of restarts

`test_a_restart_causes_no_bad_copy_and_no_repair` and `test_a_rolling_restart_evicts_only_what_cannot_fit` each failed once, with 36 tests on 12 cores.
The system was at fault: see bugs [1275](bugs/1275-repairs-of-victims-that-no-disk-had.md) and [1276](bugs/1276-a-stall-makes-a-drain-evict.md).

`test_masters_are_added_replaced_and_removed` failed in the same run, while its masters stood still for up to 0.5 s at a time.

## Two failures beside compilers, before release 0.5

The cluster tests ran 30 at a time on 16 cores that engines and compilers shared, at a load of over 100. Two failed in the same minute. Neither test was changed, and neither cause is proven.

- `test_its_stream_gives_a_local_block_at_once` got one block of two. It starts a worker while the holder is paused, so a slow start lets the holder fall silent, and a stream then ends at its block.
- `test_shards_serve_though_the_roots_leader_is_cut_off_from_two_former_hosts` found shards without a leader. It then passed ten times at once on six cores. That fits bug 43.
