add_library(poolkv_rig STATIC memory_drive.cc rig.cc)
target_include_directories(poolkv_rig PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(poolkv_rig PUBLIC poolkv_master_core poolkv_owner_core)

poolkv_test(cores_test SOURCES fleet_selector_test.cc attempts_test.cc quorum_reads_test.cc gate_test.cc
                               handover_test.cc shutdown_test.cc departures_test.cc borrowed_budgets_test.cc
  audits_test.cc chain_probes_test.cc crowded_master_test.cc clears_test.cc graceful_stop_test.cc direct_reads_test.cc backlogs_test.cc recent_keys_test.cc
  last_copies_test.cc witnessed_orders_test.cc pin_room_test.cc fenced_sources_test.cc founding_test.cc hearsay_test.cc inheritance_test.cc reclaim_test.cc lanes_test.cc suspect_disks_test.cc
  mirror_feeds_test.cc reachability_test.cc mirror_reads_test.cc runs_test.cc
  cores_test.cc disk_copies_test.cc disk_restarts_test.cc disk_tier_test.cc durable_pins_test.cc page_allocator_test.cc
  row_trust_test.cc several_drives_test.cc unequal_drives_test.cc
  lacking_drives_test.cc
  crc_migration_test.cc credit_test.cc backlog_test.cc repairs_test.cc routing_test.cc owners_runs_test.cc saves_test.cc threads_test.cc witness_test.cc LIBRARIES poolkv_rig)

poolkv_test(copy_table_test SOURCES copy_table_test.cc LIBRARIES poolkv_owner_core)
poolkv_test(fetch_times_test SOURCES fetch_times_test.cc LIBRARIES poolkv_owner_core)
poolkv_test(mirror_test SOURCES mirror_table_test.cc mirror_test.cc LIBRARIES poolkv_owner_core)
poolkv_test(link_warmer_test SOURCES link_warmer_test.cc LIBRARIES poolkv_owner_core)

# The simulator's operator resets only shards whose old majority is gone, so this rule is shown here.
if(POOLKV_SABOTAGE)
  add_test(NAME cores_without_quorum-term COMMAND cores_test --gtest_filter=QuorumReadsTest.AnswersFromBefore*)
  set_tests_properties(cores_without_quorum-term PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=quorum-term)
  # The simulator catches these four too seldom to be relied on.
  add_test(NAME cores_without_quorum-members COMMAND cores_test --gtest_filter=QuorumReadsTest.OnlyVotersOfOne*)
  set_tests_properties(cores_without_quorum-members PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=quorum-members)
  add_test(NAME cores_without_quorum-runs COMMAND cores_test --gtest_filter=QuorumReadsTest.AMasterThatOthersKnow*)
  set_tests_properties(cores_without_quorum-runs PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=quorum-runs)
  add_test(NAME cores_without_fresh-quorum COMMAND cores_test --gtest_filter=FreshQuorumTest.*)
  set_tests_properties(cores_without_fresh-quorum PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=fresh-quorum)
  add_test(NAME cores_without_abort-after-reset COMMAND cores_test --gtest_filter=Resets.*)
  set_tests_properties(cores_without_abort-after-reset PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=abort-after-reset)
  # This one needs four rare events at one host within one lease.
  add_test(NAME cores_without_keep-dismissed COMMAND cores_test --gtest_filter=DismissedHolders.*)
  set_tests_properties(cores_without_keep-dismissed PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=keep-dismissed)
  add_test(NAME cores_without_doubt-false-root COMMAND cores_test --gtest_filter=FalseRootTest.*)
  set_tests_properties(cores_without_doubt-false-root PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=doubt-false-root)
  set(safeguards suspect-disks suspect-all remember-backups)
  set(tests SuspectDisksTest.* SuspectDisksTest.NoMasterIsFollowed* SuspectDisksTest.TheFirstRight*)
  list(APPEND safeguards leave-on-current-records verify-before-leaving)
  list(APPEND tests GracefulStops.AHolderCountsOnlyOnACurrent* GracefulStops.AHolderCountsOnlyOnce*)
  list(APPEND safeguards fresh-found end-loans fence-loans lend-within-lease judge-hints)
  list(APPEND tests DirectReads.NoneTakes* DirectReads.ALoanEnds* DirectReads.AFence*
                    DirectReads.ALoanEnds* DirectReads.AHintIsDeclined*)
  list(APPEND safeguards expect-stopped-back crowd-only-to-end make-way-when-stuck repair-in-turns)
  list(APPEND tests *.AStopWhose* *.ADrainWhose* DeparturesTest.OwnersThat*
                    RepairsTest.ASourceSends*)
  list(APPEND safeguards compare-old-copies withhold-old-values)
  list(APPEND tests OldValues.AreLost* OldValues.AreServedOnly*)
  list(APPEND safeguards miss-needs-whole-lineup miss-needs-one-lineup mirrors-miss-is-inexact
                         ask-mirrors-under-lease probe-quiet-masters give-up-without-quorum)
  list(APPEND tests MirrorReadsTest.AMissNeedsTheWhole* MirrorReadsTest.AMissNeedsTheLineup*
                    MirrorReadsTest.AMissIsNo* MirrorReadsTest.AnOwnerWithout*
                    MirrorReadsTest.ALeaderThatStops* MirrorReadsTest.AnOwnerGivesUp*)
  list(APPEND safeguards fresh-mirror-answer leave-crowds-to-leader)
  list(APPEND tests LateLeaders.AMirrorsAnswerServes* LateLeaders.ACrowd*)
  list(APPEND safeguards withhold-leases)
  list(APPEND tests BorrowedBudgets.*)
  list(APPEND safeguards evict-for-copies)
  list(APPEND tests DeparturesTest.AStopLeaves*)
  list(APPEND safeguards store-with-lease)
  list(APPEND tests Saves.AnOwnerThatAlone*)
  list(APPEND safeguards write-undecided)
  list(APPEND tests HardStops.AnUndecidedCopy*)
  list(APPEND safeguards write-in-laps)
  list(APPEND tests HardStops.WritesThatHaveFailed*)
  list(APPEND safeguards compare-holdings await-in-doubt)
  list(APPEND tests Audits.OnlyEnded* AuditsInDoubt.*)
  list(APPEND safeguards spare-named-stripes read-notices-first time-posted-revocations)
  list(APPEND tests LanesTest.ANamedStripe* LanesTest.NoRenewalPasses* LanesTest.ARevocationOutwaits*)
  list(APPEND safeguards revoke-to-paused await-kept-leases shorten-unsure)
  list(APPEND tests LanesTest.ALateRenewal* LanesTest.ANewLeaderSettles* LanesTest.ALeaderThatIsUnsure*)
  list(APPEND safeguards clear-ended-rows outlast-old-index outlast-old-transfers
                         keep-old-reservations)
  list(APPEND tests InheritanceTest.AnEndedValue* InheritanceTest.*OldIndex*
                    InheritanceTest.*Receiver* InheritanceTest.*Reservation*)
  list(APPEND safeguards void-cleared-grants suspend-hits)
  list(APPEND tests ClearsTest.NothingIsServed* ClearsTest.NothingIsServed*)
  list(APPEND safeguards check-loads revoke-on-disk clear-disk-rows void-disk-grants abandon-overdue
                         hold-busy-pages evict-disk-by-commit scrub-disk drop-only-written clear-on-disk
                         spare-slow-disks)
  list(APPEND tests DiskTier.WrongBytes* DiskTier.AHintOfAnOverwritten* DiskTier.TheRows*
                    DiskTier.AHintOfAValueWhoseEnd* DiskTier.AnOverdueLoad* DiskTier.ThePagesOf*
                    DiskTier.AFullDisk* DiskTier.TheScrub* DiskTier.NoPutWaits*
                    DiskTier.TheRows* DiskTier.ADiskThatIsOnlyBehind*)
  list(APPEND safeguards doubt-unclosed-disk keep-doubt doubt-old-disk await-unread-disk
                         write-out-before-going move-pins-at-shutdown)
  list(APPEND tests DiskRestarts.AnUnclosed* DiskRestarts.AnUnclosed* DiskRestarts.AnOldCopy*
                    DiskRestarts.LastCopiesOutlast* DiskRestarts.AnOwnerGoesOnlyOnce* Shutdowns.OnlyPins*)
  list(APPEND safeguards await-beside-new-drives check-disk-writer list-unknown-drives)
  list(APPEND tests DiskRestarts.RepairFills* DiskRestarts.OldCopiesOf* DiskRestarts.OldCopiesOf*)
  list(APPEND safeguards tell-of-unused-disk hand-back-copies leave-to-found-rows doubt-failed-syncs)
  list(APPEND tests DiskRestarts.ADiskThatTheLast* *.NothingIsEvictedFromDisks* *.NothingIsEvictedForWant*
                    DiskRestarts.WhatAFailedSync*)
  list(APPEND safeguards read-back-for-others shed-unwritten)
  list(APPEND tests HardStops.*CouldNotRead *.DisksThatAreAllFull*)
  list(APPEND safeguards charge-unwritten lift-charge)
  list(APPEND tests *.AFullDiskKeepsRoom* *.BoundsNothingOnce*)
  list(APPEND safeguards trust-disk-again keep-rows-of-pool)
  list(APPEND tests DiskRestarts.WhatAFailedSync* *.ADiskInDoubtKeeps*)
  list(APPEND safeguards check-disk-mark)
  list(APPEND tests DiskRestarts.CopiesFromRuns*)
  list(APPEND safeguards read-back-for-absent note-late-repairs)
  list(APPEND tests *.AllIsReadBackFor* *.NoReadBackCovers*)
  list(APPEND safeguards mark-on-shards await-every-mark keep-unconfirmed erase-only-named-fleets)
  list(APPEND tests MarksOnShards.Show* MarksOnShards.AreAwaited* MarksOnShards.AreAwaited* ForeignDisks.*)
  list(APPEND safeguards abstain-while-opening abstain-while-unread)
  list(APPEND tests FleetSelector.AbstainsUntilItsDisk* FleetSelector.AbstainsUntilItsRecord*)
  list(APPEND safeguards claim-twins-at-shutdown)
  list(APPEND tests *.HeirsWithDisksInDoubt*)
  list(APPEND safeguards retain-formers reserve-for-pins yield-found-rows spare-found-pins)
  list(APPEND tests MovingPins.LeaveOneDisk* DurablePins.KeepTheirRoom*
                    DurablePins.AreWrittenTo* DurablePins.DoNotGiveWay*)
  list(APPEND safeguards await-every-debt agree-to-pins limit-pins)
  list(APPEND tests OwedPins.KeepOutNewOnesUntil* OwedPins.KeepTheirRoomFrom* PinLimit.Leaves*)
  list(APPEND safeguards guard-removals guard-left-disks guard-former-copies)
  list(APPEND tests LastCopies.AreRemoved* LastCopies.KeepOut* LastDurableCopies.*)
  list(APPEND safeguards guard-used-names count-again prove-holders-alive doubt-unwritable-disks
                         save-before-force stop-only-once-known hear-every-witness witness-clears)
  list(APPEND tests LastCopies.KeepOutAnother* LastCopies.*StopsAfter* LastCopies.*JustDied
                    LastCopies.*CannotWrite* LastCopies.OutlastForce* LastCopiesInMemory.*
                    WitnessedOrders.NoDisk* WitnessedOrders.AClear*)
  list(APPEND safeguards yield-only-held-addresses)
  list(APPEND tests FleetSelector.*AreToMove)
  list(APPEND safeguards count-only-reachable spare-halves)
  list(APPEND tests Reachability.ADeadCard* Reachability.NeitherHalf*)
  list(APPEND safeguards pass-tricklers)
  list(APPEND tests Tricklers.*)
  list(APPEND safeguards await-first-mirror await-mirrors await-dismissed-mirror
                         await-inherited-mirrors retire-former-lineup list-only-settled
                         withhold-unsettled resume-from-settled resume-only-same-log)
  list(APPEND tests *.APutAwaitsEither* *.ADeleteAwaitsBoth* *.ADismissedMirrorIs*
                    *.ANewLeadersPutAwaits* *.APutAwaitsTheFormer* *.AnOverwrittenKeyIsWithheld*
                    *.AnOverwrittenKeyIsWithheld* *.AMirrorResumesWith* *.AMirrorOfAnotherHistory*)
  list(APPEND safeguards tell-holders-at-once lapse-untold-holders)
  list(APPEND tests *.NoRenewalPassesTheNews* *.NoHolderKeepsAnOldRecord*)
  list(APPEND safeguards end-runs-first)
  list(APPEND tests RunsTest.No*Passes*)
  list(APPEND safeguards await-every-drive check-each-drive close-with-lists list-new-drives
                         empty-lost-drives doubt-mending-owners)
  list(APPEND tests SeveralDrives.OneThatIsLeftOut* SeveralDrives.NoOldCopy* SeveralDrives.NorDoesOne*
                    SeveralDrives.ANewOne* SeveralDrives.OneThatIsLost* SeveralDrives.NoRemoval*)
  list(APPEND safeguards bear-with-ailing-drives evict-only-charged-rows)
  list(APPEND tests UnequalDrives.ARestartBeside* UnequalDrives.OneThatAilsAgain*)
  list(APPEND safeguards count-no-bad-rows prove-after-errors prove-inherited-rows probe-after-errors
                         report-failed-reads guard-restarts await-slow-disks)
  list(APPEND tests SeveralDrives.AnOldRowStandsIn* BadRows.AfterAnError* BadRows.AStopReadsTheRows* BadRows.NoRemoval*
                    BadRows.NoRemoval* BadRows.NoRestart* *.FormerHoldersOutwait*)
  list(APPEND safeguards mark-before-writing remember-unbroken-runs)
  list(APPEND tests LackingDrives.ANewDisk* LackingDrives.NoRunVouches*)
  list(APPEND safeguards log-settling)
  list(APPEND tests *.NoFailoverHidesARewritten*)
  list(APPEND safeguards fill-new-disk)
  list(APPEND tests KeptPoolAndDisk.ANewDisk*)
  list(APPEND safeguards outwait-silent-disks give-way-to-saves end-only-mismatches mend-unreadable
                         count-only-readable spare-sound-copies spare-pools verify-after-joining)
  list(APPEND tests DiskTier.DisksThatHang* DiskTier.DisksThatHang* DiskTier.ErrorsOfEvery*
                    DiskTier.ACopyOnABadSector* DiskTier.CopiesOnADisk* DiskTier.OneDiskThatFails*
                    DiskTier.OneDiskThatFails* DiskTier.ASaveThatJoins*)
  foreach(safeguard test IN ZIP_LISTS safeguards tests)
    add_test(NAME cores_without_${safeguard} COMMAND cores_test --gtest_filter=${test})
    set_tests_properties(cores_without_${safeguard} PROPERTIES LABELS sabotage WILL_FAIL ON
                         ENVIRONMENT POOLKV_WITHOUT=${safeguard})
  endforeach()
  set(safeguards mirror-needs-lease mirror-needs-whole-table mirror-tells-earlier-lease mirror-voids-epoch
                 drop-dismissed-table mirror-checks-generation mirror-knows-fences mirror-hides-fenced
                 mirror-reports-uses)
  set(tests AbstainsOnce AbstainsUntil AnswersThrough ANewEpoch DropsItsTable GivesNoCleared UsesOnlyLeases
            HidesFenced ReportsUses)
  foreach(safeguard test IN ZIP_LISTS safeguards tests)
    add_test(NAME mirror_without_${safeguard} COMMAND mirror_test --gtest_filter=MirrorTest.${test}*)
    set_tests_properties(mirror_without_${safeguard} PROPERTIES LABELS sabotage WILL_FAIL ON
                         ENVIRONMENT POOLKV_WITHOUT=${safeguard})
  endforeach()
  add_test(NAME cores_without_owners-witness COMMAND cores_test --gtest_filter=OwnersWitnessTest.*)
  set_tests_properties(cores_without_owners-witness PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=owners-witness)
endif()

# It plays all threads on one, so the thread sanitizer would find nothing.
if(POOLKV_SANITIZE STREQUAL "thread")
  set_target_properties(cores_test PROPERTIES EXCLUDE_FROM_ALL ON)
  set_tests_properties(cores_test PROPERTIES DISABLED ON)
endif()
