# The tests that release 0.5 changed

This is a model's second reading. It had written none of the changes, and read every removed or changed line of an
existing test, oracle, harness and promise from 1c03806e to 4895d177. It ran only the tests that it restored. It did not judge the
changes for disks that are smaller than their pools (N19).

## Looser, and restored

| Test | What had gone |
|---|---|
| `check_waits`, in `test_changed_settings.py` | It gave the operator's word whenever the owner's log asked for one, so an owner that asked needlessly would pass. Now only one that comes from 0.3 with a disk gets it. |
| `test_a_new_fleet_refuses_programs_of_0_3_...` | No test showed any more that an old master refuses a new disk, and leaves it alone. That check had gone with the test of `upgrade finish`. |
| `test_the_values_of_0_1_come_by_way_of_0_3_and_0_4` | The case of a fleet that was never reset. |
| `test_a_worker_of_either_release_is_lent_a_link` | Plain links in a fleet of this release. |

## Looser, and left so

| Test or promise | What is no longer demanded | Why |
|---|---|---|
| `test_a_host_that_is_full_of_pins_restores_a_hot_prefix` | It first restores, unjudged, until its owner has links to lend. So such a host may restore too little just after its start. | The wait was added after a failure, and the system was not changed. The old test upgraded by rolling, which 0.3 no longer allows, so its owners had run for longer. |
| The simulator's `--upgrade` | The format rose amid every fault, also with disks and kept pools. Now it rises before the faults, beside one cut-off leader, and in no other mode. | Mixed fleets are gone, but the rise is not. Only tests on real processes now show it with disks or kept pools. |
| The simulator's `do_pins_fill_the_disks` | A writer is passed over while pins fill its own host's disk, though R other machines have room. Each must still have put by the end. | It was added after a seed failed. |
| The simulator's `what_ails_the_disk_of` | The pages of a drive that is out of service are not summed, so a leak there would pass. Its rows are still checked. | Such a drive is out for 60 s, and healing has 40 s. |
| `test_pins_of_release_0_2_keep_their_room`, `test_so_has_a_disk_whose_rows_are_yet_to_be_claimed`, and the two owners that "join unattended" | After a crash of 0.2 or 0.3, an owner with last copies on its disk joined by itself. Now the operator must `touch` a file. | The search for left pools [went with 0.3](only-format-13.md). Nothing is lost. |
| The switches `prove-inherited-rows` and `write-tails` | Only a unit test catches the first, and no longer the simulator. The second is gone, though its test stays. | |

## Changed by a fix that was asked for

| Test | Why |
|---|---|
| Three of `HardStops*`, with a bad disk | A stop counts on no doubted row (1402, 1403). One test now waits 2 s until the fault is noticed, and a new one demands a stay in the old order of events. Two use a sector that stays bad, and allow a stop 15 s, not 5. In one, the first owner now stays until its partner is back. |
| Three of `GracefulStops.*` | They stall one shard and not every group, since a stop on another's word needs the root (1410). A new test demands that stay. |
| `LastCopies.*`, `OwedPins.*`, and one each of `DeparturesTest`, `GateTest` and `ThreadsTest` | A removal counts last copies twice, and force spares a running owner (945, 1408). The longer waits also give a wrong removal more time to show. |
| `Node.restart`, `test_kept_pools.py`, `test_witness_records.py` | `--fresh` drops no last copy (N1), so a new machine also gets a new keeper. `test_last_copies.py` has the case that moved. |
| The rig's first wait | It is 1 s with disks, not 0.5 s, since a new disk waits for the root (946). |
| `SeveralDrives.OneThatMissedARunWaitsForTheOrder` | It demanded bug 1241. Two of `LackingDrives.*` still demand the order. **The second shows that the restored guarantee has an exception:** a closed drive that has missed a run [may still need it](lacking-drives.md). |
| `MachinesTest.*`, `test_shared_kernels.py` | They check the grouping and the copies after a boot, and not the machine's name (1460). |
| `test_running_owners_use_their_disks_in_a_new_fleet`, `FilesOfADisk.AreErasedOnly*` | No disk is erased without an order (1535). The first also checks that the bytes are gone. |
| Four tests of changed sockets | They expect a wait at the root's guard, and not exit 2 (1434). |
| `test_old_masters_that_never_return_...` | The old master starts after the rise, since one that runs now holds the rise up. |
| `test_the_tool_ends_a_namespaces_values` | A removal may be repeated (1537). A clear of an unknown name must still fail. |
| The engines' keys and versions | `max_model_len` alone is no longer a miss (1482). LMCache is judged by its files (1426), and declarations name whole builds. |

## As strict, or stricter

| Test | Why |
|---|---|
| The simulator's oracle, stops and handovers | The exceptions for format 12 are gone. Harm that an owner was warned of is no excuse, and drives have three more faults, and lasting ones. |
| `WhatAFailedSyncHasLostIsWrittenAgain` | It has 32 rows, not one, and counts each. |
| `IndexOnDisk.LeavesOutRowsThatAreDamaged*` | Any order will do, but three other checks in that file demand the order. |
| `MirrorFeedsTest` | Its lookup is marked as a use, as a real save's is. |
| Two of `DirectReads.*`, for a read that has found no room | They keep their assertions, beside a pool that is truly full (1441). |
| The scenario `kept-upgrade` | It is `plain-upgrade` with keepers, two drives and smaller pools. |
| The fuzzers | Only after a forgery may a master refuse a frame, or an exchange be cut short. The index's fuzzer skips only headers that cannot be written. |
| The tests of 132, 940 and 1290 | They have lost `known_bug`, 940 only for an orderly restart, and kept their assertions. |

The other deleted tests needed a fleet that runs in format 12, or a program of 0.3 in a new one. The other changes follow new
signatures, or put 0.4 in 0.3's place. No other fault scenario has another limit, timing, workload or seed, and no existing model has changed.

## Changed after that check

Nobody but their authors has checked these.

| Test | Change |
|---|---|
| `test_a_closed_drive_that_has_missed_runs_needs_no_order` | It is new in 0.5, failed in 10 of 120 runs, and is marked with [the open bug 1621](bugs/1621-closed-drives-that-took-turns.md). |
| `test_a_former_fleets_master_captures_no_owner_with_the_true_fleets_disk` | Its set-up runs `poolkv erase-disks`, as formatting anew now needs. |
| `FleetStatus.*` | Their masters say that the fleet is of format 13, since an older one is now a problem. |
| `FilesOfADisk.AreNotSynced*`, `BadRows.NoRestartLeavesCopiesToDeletedFiles` | They tell destroyed files from misplaced ones (1617). |
| The fuzzers' `BusyFleet::heal` | It restarted removed owners after 0.2 s, which a removal now outlasts, so `from_worker` failed in CI with a host that was removed afterwards. It now goes on until all are live. |
