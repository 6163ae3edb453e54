# The tests that the roll call replaced

[The roll call](roll-call.md) removed `reset`, made `recover` local, and keeps backups from electing. Many tests of 4dea12d began with one of those, so they could no longer reach their
assertions. A fault test may only be replaced by one as strict. This file accounts for each test that was removed, renamed or changed in what it asserts: compare `git diff 4dea12d -- tests`.

"Elects nobody" below is `assert_none_elects`: no master is ready or has led a group, from its start until each has logged why it waits. That takes five seconds or more, and an election takes about one.

## Where the promise itself is now smaller

These replacements are not as strict, since the design gives something up.

| 4dea12d held | Now | Held by |
|---|---|---|
| A reset empties only the shards that are lost. | The others serve every value until the fleet is formatted anew, which ends them all. | `test_only_the_shards_that_lost_most_disks_stop`, `lost-shards` |
| Owners follow a reset onto one master of three. | They follow a new fleet only on most of their addresses, and are otherwise restarted. | `test_masters_that_are_gone_for_good_are_left_out_of_a_new_founding` |
| An empty disk never answers for a voter (bug 15). | It does. An unmounted disk beside a backup is two failures of three, and only the owners' word stops that. | `test_an_empty_disk_at_a_masters_address_loses_nothing_beside_a_backup` |
| A good disk overwrites backups that have elected, with no help. | Both sides stop and keep their state. A person wipes one. | test_forks.py |
| No `recover` is taken while no owner reaches the master. | A local order may excuse them all, since they may never return under their names. | `test_owners_under_new_names_answer_for_nobody_until_the_old_ones_are_excused` |
| Every new value is checked again soon after its put. | Only one that was written in place. A later change to any other is found by a verified read, a pull or the scrub. | `test_a_write_after_a_commit_in_place_is_found_without_waiting_for_a_lap` |
| A stopping owner has a deadline without masters. | Only if it holds no value (bug 108). | `test_sigterm_waits_for_masters_only_while_the_owner_holds_values` |

The tests of bugs 17 and 93 gave an order that named every unheard owner. Over the network that now does nothing. Given on the masters' own hosts it would be obeyed: that is
[the mistaken `recover` that nothing can mend](roll-call.md#a-backup-whose-witnesses-are-all-gone). The cases named `excused` give such an order, and show that no owner that knows better gives a wrong answer after it.

## The expected failures

None of these has a mark any more.

| Bug | Test at 4dea12d | Now |
|---|---|---|
| 1 | `test_a_stray_master_is_not_taken_for_the_fleet_while_no_node_of_the_fleet_reaches_it` | It passes `--fleet`, since it was otherwise the same run as a new fleet of one. Without that flag, `wait`, `drain` and `remove-master` must fail. |
| 1, 49 | `test_a_master_that_is_cut_off_with_an_owner_cannot_empty_the_fleet`, `test_a_forged_reset_does_not_empty_a_fleet_whose_other_masters_only_stand_still`, `test_nor_one_whose_other_masters_are_only_down` | The three cases of `test_no_order_to_a_lone_master_empties_the_fleet`. Release 0.1's tool sends the order in the forger's place, and the master must log that it came. |
| 17 | `test_no_order_is_taken_while_only_owners_that_no_disk_knows_could_tell_of_a_newcomer` | The same order fails. So does a local one that leaves an owner unexcused, and every value is there in the end. |
| 18 | `test_a_new_owner_takes_no_answer_from_a_backup_that_no_witness_reaches` | It waited for the owner to join the backup. Now it must not join, and must read the later value once the good disks are back. |
| 26 | `test_nothing_is_saved_after_a_write_that_is_undone_before_the_next_check`, for vLLM and for SGLang | As they were. vLLM's also demands no hit. |
| 27 | `test_a_view_gives_no_damaged_value` | It no longer allows `Retry`. Its owners have `--trust-memory no`, which is the default without ECC memory. |
| 62 | `test_an_owner_that_has_joined_a_backup_does_not_stop_the_good_masters` | `test_an_owner_that_has_called_on_a_backup_does_not_stop_the_good_masters`. The backup must take neither the owner nor a new master. The last assertion is the same. |
| 63, 97 | `test_four_masters_resume_by_themselves_after_a_lost_disk_and_a_restart`, and that of three | As they were |
| 93 | `test_nor_does_one_that_is_cut_off_together_with_a_new_owner` | It is in test_giving_masters_up.py. The new owner must not join at all, and then reads every value. `test_no_order_from_afar_gives_up_a_voter` sends the order in the same scene. |
| 108 | `test_an_owner_does_not_go_on_the_word_of_a_former_holder_that_is_cut_off_too` | As it was |
| 115 | `test_two_right_disks_go_on_though_one_has_missed_all_that_the_backup_lacks` | The backups elect nobody. It has the same ten seconds, and now reads the values too. |
| 126 | `test_right_disks_go_on_beside_a_backup_of_the_roots_observer`, `test_a_right_disk_with_an_uncommitted_order_follows_the_backups` | The backups elect nobody. They have the same ten seconds. |
| 128 | `test_an_owner_that_cannot_move_its_values_ends_at_its_drain_timeout` | It demanded a loss, and [the promise was corrected](bugs/128-an-owner-outstays-its-timeout.md). `test_an_owner_outstays_its_timeout_until_its_last_copies_have_moved` has its scene, and `test_an_owner_without_a_last_copy_does_not_wait_until_its_values_have_moved` the deadline. |
| 131 | `test_an_owner_waits_for_its_name_server_instead_of_exiting` | [The promise was corrected](bugs/131-exit-status-1.md). `test_a_name_server_that_is_out_of_reach_is_no_wrong_configuration` has its scene. |
| 148 | `test_a_fleet_is_reset_under_its_owners_though_no_disk_that_is_left_has_its_id` | `test_a_fleet_is_founded_anew_under_its_owners_though_no_disk_that_is_left_has_its_id`, in the same ten seconds, and with no restart of an owner |

## Real processes: there is no reset

A master drops a `Reset` or a `Recover` unread, whatever it holds. So there is no check left that one forgery could pass and another fail, and forge_order.cc has gone.

| Test at 4dea12d | What holds its promise |
|---|---|
| `test_no_reset_empties_a_healthy_fleet`, `test_a_lost_fleet_ignores_an_absurd_reset_and_obeys_a_sound_one` | `GateTest.TheNetworkCarriesNoOrderToRecoverOrToReset`, the fuzzer `to_master`, and the scenario `mistakes` |
| `test_no_reset_gives_up_masters_that_the_owners_hear`, `test_no_reset_is_given_to_a_master_that_is_cut_off_from_the_owners_too`, `test_one_owner_that_is_cut_off_with_a_master_does_not_speak_for_the_others`, `test_a_forged_reset_of_a_master_that_is_cut_off_does_not_empty_the_fleet`, `test_the_fleet_serves_on_however_long_a_master_that_is_cut_off_is_told_to_reset`, `test_a_master_logs_why_it_ignores_a_reset` | These were the cuts in which 0.1 refused. `test_no_order_to_a_lone_master_empties_the_fleet` has those in which it obeyed. |
| `test_a_master_that_has_missed_a_reset_cannot_empty_the_fleet_that_came_of_it`, `test_a_master_that_has_missed_a_reset_obeys_no_forgery_while_the_later_fleet_is_silent`, `test_a_master_that_has_missed_a_reset_obeys_no_forgery_beside_one_formatted_by_mistake`, `test_a_master_that_has_missed_a_reset_obeys_no_forgery_though_it_knows_no_disk_that_runs`, `test_an_empty_disk_obeys_no_forgery_while_the_owners_fleet_is_silent` | `test_a_master_that_has_missed_a_founding_cannot_empty_the_new_fleet`, while that serves and while it is silent |
| `test_a_master_that_has_missed_a_reset_takes_a_true_one_once_the_owners_have_restarted`, `test_such_a_fleet_is_reset_once_its_owners_are_restarted_as_the_tool_says` | They showed the way past a refusal. A format asks no old disk, so see the test of bug 148. |
| `test_a_fleet_that_has_lost_most_disks_stops_until_it_is_reset` | `test_a_fleet_that_has_lost_most_disks_stops_until_it_is_founded_anew` |
| `test_only_the_shards_that_lost_most_disks_are_reset` | `test_only_the_shards_that_lost_most_disks_stop` |
| `test_masters_that_are_gone_for_good_are_left_out_of_a_reset` | `test_masters_that_are_gone_for_good_are_left_out_of_a_new_founding` |
| `test_an_owner_that_has_no_link_during_a_reset_follows_the_one_master_that_is_left` | `test_an_owner_that_has_no_link_during_a_new_founding_follows_it` |
| `test_the_backup_of_the_only_master_can_be_reset` | `test_the_backup_of_the_only_master_can_be_founded_anew` |
| `test_a_backup_says_why_it_has_stopped_and_can_be_reset_if_the_others_are_gone` | `test_a_backup_says_why_it_has_stopped_and_can_be_founded_anew_if_the_others_are_gone` |
| `test_a_reset_of_the_backups_keeps_the_values_of_the_idle_shards` | `test_a_fleet_of_backups_is_founded_anew_under_the_owners_that_object_to_them`. No value is kept. |
| `test_a_reset_right_after_the_loss_leaves_no_group_stopped` | `test_a_new_founding_right_after_the_loss_leaves_no_group_stopped` |
| `test_a_backup_from_after_a_reset_does_not_elect_itself` | `test_a_backup_from_when_the_fleet_had_shrunk_does_not_elect_itself`. It shrinks by `remove-master`, as `test_a_fleet_that_has_shrunk_to_one_master_can_grow_again` now does. |
| `test_the_backup_of_a_master_that_a_shard_has_left_does_not_lead_it_too` | Itself, without its closing reset. The backup must also elect nobody. |
| `test_nobody_is_told_to_format_it_without_a_word_of_the_old_host` | Itself. `reset` asks no master, so it must point to the status, which must still have that word. |
| `test_no_master_is_added_that_could_never_run` | Itself, in test_giving_orders.py |

## Real processes: `recover` is local, and an empty disk needs none

| Test at 4dea12d | What changed |
|---|---|
| `test_a_dead_master_whose_groups_have_moved_on_is_no_lost_disk_after_a_power_loss`, `test_a_replaced_host_counts_for_nothing_after_a_power_loss`, `test_two_bad_disks_of_five_do_not_revive_the_three_founders`, `test_an_empty_disk_at_another_address_does_not_answer_for_a_master_that_is_down` | They must heal with no order. |
| `test_an_order_to_recover_is_for_one_incident`, `test_a_fleet_recovers_without_a_master_whose_successor_waits_at_a_new_address`, `test_a_predecessor_can_be_given_up_while_its_successor_runs`, `test_recover_works_while_a_host_runs_that_has_missed_its_replacement` | The order is given with `--data-dir`, and must work at the first try. |
| `test_a_master_that_was_down_for_a_change_does_not_recover_without_the_newcomer`, `test_the_owners_speak_for_a_newcomer_that_no_list_of_masters_has`, `test_no_order_is_taken_while_the_owners_that_could_tell_of_a_newcomer_are_unheard`, `test_an_owner_that_reaches_only_an_empty_disk_does_not_count_as_heard`, `test_no_master_gives_up_a_voter_that_an_owner_hears`, `test_nor_does_one_that_no_owner_reaches` | The local order must fail at each master, and both must elect nobody. The last two are in test_giving_masters_up.py. The last no longer names the owners, since an order may now excuse them all. |
| `test_a_fleet_recovers_without_an_owner_that_is_named_as_down` | It is the first half of `test_an_order_excuses_only_whom_it_names_and_only_for_that_run`. |
| `test_an_empty_disk_at_a_masters_address_does_not_give_that_master_up` | `test_an_empty_disk_at_a_masters_address_loses_nothing_beside_a_backup` has the same scene, and the masters wait for the owners instead. |
| `test_owners_take_nothing_from_the_leaders_of_another_fleet` | The stranger's own owners are dead, so the set-up excuses them. |
| `test_a_second_process_cannot_take_the_name_of_a_running_master` | It also knows the log's new words for waiting. |

## Real processes: a backup elects nobody

| Test at 4dea12d | What changed |
|---|---|
| `test_backups_of_every_master_stop_until_the_good_disks_are_back`, `test_idle_shards_save_nothing_on_backups_and_the_right_disks_go_on`, `test_backups_do_not_overwrite_the_only_put_that_the_right_disks_have_beyond_them`, `test_the_first_right_disk_lets_nothing_be_saved_on_the_other_backups_alone` | Each runs both ways. Unheard, the backups elect nobody. With their owners excused, they elect as before. The later assertions are the same. |
| `test_two_right_disks_go_on_though_the_third_is_a_backup_with_later_terms` | `test_two_right_disks_go_on_though_the_third_is_a_backup` runs both ways. If the backup has elected, the status must name it, and it is wiped. |
| `test_the_status_names_an_owner_that_has_joined_a_backup_and_to_stop_it_is_enough`, `test_a_backup_that_has_changed_its_members_many_times_still_stops_for_a_witness` | The set-up excuses the owners. |
| `test_the_backup_of_a_lone_master_does_not_wipe_those_that_joined_it`, `test_a_backup_and_two_replaced_hosts_do_not_revive_the_founders`, `test_the_wiped_host_of_a_removed_master_does_not_revive_the_former_members`, `test_nothing_is_saved_through_a_backup_that_votes_in_no_shard_that_was_written`, `test_idle_groups_go_on_beside_a_backup_that_differs_only_in_its_elections` | They allowed an election, waited for one, or watched one master only. Now there must be none. |
| `test_one_good_disk_among_backups_that_have_gone_on_replaces_their_state` | `test_one_good_disk_and_backups_that_have_gone_on_both_keep_their_state` forks by restarting the owners. No answer may be wrong, and every value is there once the backups are gone. |

## Faults under load

| At 4dea12d | Now |
|---|---|
| The harness gave any `recover` that the status asked for. | It gives none, so a fleet that waits fails the run. |
| `late-orders` held a reset's packets up. | No order has packets. `mislaid-disks` keeps its two incidents, `mistakes` gives needless and late local orders, and `test_an_order_that_is_left_lying_is_not_obeyed_by_the_next_run` leaves one behind. |
| `lost-fleet`, `lost-shards`, `damaged-fleet`, `formats` and `refounding` ended in a reset. | They format anew. The first four give `reset` and `recover` before that, and the fleet must stay stopped. |
| `procedures` gave `recover` over the network. | It is local, and is also given for half of the owners. |
| The checker excused a reset that was ordered and told, and test_checker.py had eight cases for the limits of that excuse. | It excuses none. Two cases show that any reset fails a run, and so does a value that vanishes with one. |
| The simulator's `reset_too_late` and `reset_one_that_is_cut_off`, the late resets in `put_disks_back`, and `test_the_simulator_forges_no_reset_for_a_master_whose_fellows_have_just_died` | They have no order to give. The operator formats anew, and the oracle knows no reset. |
| The fuzzer `orders` also forged `Reset` and `Recover`. | Only the orders that masters still read |
| The switches `await-order`, `hear-whom-tool-heard`, `hear-every-owner`, `ask-owners`, `hear-all-that-run`, `heed-orphans`, `reset-as-seen`, `confirm-reset`, `drop-false-floor` and `overrule-backups` | Their code has gone. The roll call has `await-every-voter`, `await-owners`, `await-seen-entries` and `keep-applied`. |
| The switches `replace-false-log`, `refute-false-past` and `new-disk-new-id` | Other unit tests catch them than before. |

## Unit tests

| At 4dea12d | Why it went | Now |
|---|---|---|
| All of `ResetTest` and `InquestTest`; `ForgedOrdersTest.NoResetIsObeyedWhileAnOwnerOfAnotherFleetIsOrphaned`; `Reset.DoesNotLetAnOperatorChooseTheSecret`; `FleetSelector.AnOwnerIsNotOrphanedByAResetThatWasInterrupted`; `EventFeedTest`'s `AResetIsToldOnlyOnceItsGroupGoesOn` and `AResetThatTurnsOutVoidIsNeverTold`; `FleetStatus`'s `AResetNumbersOwnersAfterAllEarlierOnesThoughTheRootListsNone` and `ASurvivingVoterIsAmongThoseOfAResetWhereverTheMapPutsTheGroup`; the three `OrdersTest.NoResetPassesOver…` | No reset is planned or obeyed. | `GateTest.TheNetworkCarriesNoOrderToRecoverOrToReset`. `PastResetTest` reads what 0.1's resets left on a disk. |
| `OrdersTest`'s `APredecessorCanBeGivenUpWhileItsSuccessorAnswers`, `AVoterThatTheRootHasForgottenIsGivenUpByItsNameOrItsLabel`, `NoOrderPassesOverADiskThatAnOwnerHears`, `NoOrderPassesOverAMasterThatOnlyTheOwnersKnow`, `NoRecoveryPassesOverAMasterThatMayHaveGainedAVoteUnseen` and `NoRecoveryPassesOverAMasterThatOnlyTheOperatorKnows`; `ForgedOrdersTest.NoVoterIsGivenUpWhileAnOwnerHearsAMasterThatTheOrderLeavesOut` | The master judges an order, not the tool. | `AbsencesTest` has each case. |
| `OrdersTest`'s `AnEmptyDiskCallsForAnOrderThatTheToolTakes` and `AMasterThatIsAddedAgainOnItsOldDiskMayBeNamedAsALogAdvises` | An empty disk calls for no order, and one class both advises and judges. | `AbsencesTest.TheOrderThatIsAdvisedIsTaken` |
| `OrdersTest`'s `NoOrderPassesOverAnOwnerThatIsNeitherHeardNorNamed`, `AnOwnerThatReachesOnlyAnEmptyDiskIsNotHeard` and `AnOwnerThatHasGoneOnToAnotherFleetIsNotHeard`; `ForgedOrdersTest.NoVoterIsGivenUpWhileNoOwnerReachesTheMaster` | Each master calls its own owners, order or no order. | `RollCallOfOwners`, `RollCallTest`, `test_an_owner_that_reaches_only_an_empty_disk_does_not_count_as_heard`, `test_a_master_that_has_missed_a_founding_cannot_empty_the_new_fleet` |
| `NodeTest.AnOrderToRecoverThatIsFromAnEarlierIncidentIsIgnored` | No order is in flight. | `AnOrderToRecoverEndsWithTheRunThatTookIt`, `OrderFilesTest.AnOrderIsNotPassedOnToTheNextRun` |
| `NodeTest.ABackupAloneDoesNotGiveUpAVoterForADiskAtItsAddress`, `MembersTest.AnEmptyDiskAtAVotersAddressDoesNotGiveThatVoterUp` | An empty disk answers. | `ABackupBesideAnEmptyDiskElectsNobodyWhileAnOwnerKnowsBetter`, `AnUnmountedDiskBesideABackupLosesNothingThatAnOwnerHasSeen` |
| `MembersTest.NoVoterIsGivenUpWithoutHearingEveryMasterThatTheOperatorHeard` | Renamed | `NoVoterIsGivenUpWithoutHearingEveryMasterThatWasHeardThen` |
| `BackupsTest`'s `AFloorFromTheFormerMembersHelpsElectNobody`, `MostGoodDisksGoOnThoughTheLastBackupHasALaterTerm`, `MostGoodDisksGoOnThoughOneOfThemLags`, `ABackupCatchesUpThoughItDiffersFromTheLeaderOnlyInEmptyEntries` and `AnIdleRightDiskCatchesUpWithBackupsOfAnyLength` | The backups elect nobody. | `ABackupTakesNoFloorFromTheFormerMembersAndSoHelpsElectNobody`, `MostGoodDisksGoOnBesideABackup`, `MostGoodDisksGoOnThoughOneHasMissedAllThatTheBackupLacks`, `ABackupCatchesUpPastManyEmptyEntries`, `BackupsCatchUpWithAnIdleRightDiskOfAnyLength` |
| `BackupsTest`'s `OneGoodDiskThatIsPutBackReplacesWhatTheOtherBackupsHaveCommitted` and `AFalseRootRetiresNoGoodDiskEvenAfterItHasBeenReplaced`; `CensusTest.OnlyAMajorityWithOneLogThatNoOwnerDoubtsOverrulesAnother` | Histories never merge. | `NoSideOfAForkGivesUpWhatItHasAppliedWhateverTheOwnersSay`, `OneGoodDiskThatIsPutBackBringsTheBackupsUpToDate`, `AFalseRootRetiresNoGoodDisk`, `NoOwnersWordLowersTheFloor`. `WhatItHasCommittedByItselfNeverPassesForTheLeadersEntries` and `TheGoodDisksWinWheneverTheyReturn` wipe a backup that has elected. |

## For other reasons

| At 4dea12d | Now |
|---|---|
| `test_sigterm_has_a_deadline_without_masters` | `test_sigterm_waits_for_masters_only_while_the_owner_holds_values` |
| test_bad_copies.py | Its owners trust their memory. Otherwise a view would find each bad copy before the scrub or the transfer under test. |
| The engines' tests that hid a write behind `.data` | That is counted now, so they write through NumPy, which nothing counts. |
| `Handshake.OfAnotherVersionNamesBoth` | `Handshake.OfALaterReleaseIsUnderstood`, since [formats roll](rolling-formats.md) |

## A second reading

This file was then held against the diff, apart from the work that it describes. These had become weaker, and were mended:

| Weaker | Now |
|---|---|
| `test_an_empty_disk_at_a_masters_address_loses_nothing_beside_a_backup` excused a moved master's owners. | That hid [bug 184](bugs/183-185-the-roll-call-waits.md). It gives no order. |
| The simulator's operator gave `recover` when a retired disk answered for a lost successor. | That hid bug 185. It gives none there. |
| `sim_without_masters-witness` was dropped. 1,500 seeds did not catch it. | In `outlive_a_false_founder` a backup elects itself, and then every owner forgets. Six ranges of seeds each caught it within 54. |
| `sim_without_suspect-disks` had only been catching [bug 167](bugs/167-a-quick-founding.md). | In `excuse_the_witnesses` backups lack one shard's writes, and elect. Four of the first 34 seeds lose a save in another shard. |
| No cancelled read into buffers went through the pool any more. | A third case does, on encrypted links. |
| `AnIdleGroupGoesOnWhicheverOfItsDisksAreBackups` had lost 12 of its 24 seeds. | It has them all. |
| Nothing tested the new switch `judge-hints`. | test_stale_hints.py fails without that safeguard, as tried by hand. A first version passed without it: the holder must also miss the delete. |

The change to test_read_times.py is as strict, and those to test_stray_writes.py are stricter. The seeds in test_simulated_seeds.py have shifted, so they need not reach the scenes that they are named for.

## What the new tests found

- [Bug 125](bugs/125-recover-waits-for-a-former-host.md) had come back.
- A master went on naming another as its rival after that one had restarted on its right disk. The status then advised wiping a good disk, and `poolkv wait` never passed.
  A replica now forgets a rivalry with the run that it was about: `BackupsTest.AMasterIsNoRivalOnceItsGoodDiskIsBack`.

## Runs beside the tests

**The main job, with a master and an owner killed.** Each whole trace ran once on 3 masters and 4 hosts, with `--block-size 32KiB --faults '12 kill master_leader,20 kill owner 2'`.
The machine was busy, so the times mean nothing. The dead host's own requests, a quarter of the later ones, cannot be served.

| Trace | `--load` | Wrong answers, with every byte verified | Served |
|---|---|---|---|
| Conversations | 90 | 0 | 83% |
| Agents | 22 | 0 | 83% |

**The scripts that first showed the new bugs**, run again:

| Bug | Result |
|---|---|
| [163](bugs/163-a-bad-copys-word.md) | The pinned value is there after the restart, and the bad copy was repaired. |
| [164](bugs/164-a-lost-block.md) | None of 2,000 interrupted streams gave another key's block. |
| [165](bugs/165-dead-holders-are-promised.md) | `match` and `restore` miss at once, and a save mends the key. An exact get still ends in `Retry`, at its timeout. |
| [166](bugs/166-a-changing-buffer.md) | 44 of 300 changing buffers are still saved torn. No copy can know that, so it was the promise that went. |

`test_old_disks_open_under_running_old_owners` opens the masters' disks of 4dea12d under that commit's running owners, also after one of its resets.
