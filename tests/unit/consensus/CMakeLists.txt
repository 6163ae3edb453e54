add_library(poolkv_memory_disk STATIC memory_disk.cc)
target_include_directories(poolkv_memory_disk PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(poolkv_memory_disk PUBLIC poolkv_base)

poolkv_test(consensus_test
  SOURCES backups_test.cc chaos_test.cc file_disk_test.cc fleet.cc history.cc members_test.cc
          node_test.cc partial_cuts_test.cc placement_test.cc roll_call_test.cc slow_disks_test.cc
          slow_machines_test.cc long_histories_test.cc lies_test.cc
  LIBRARIES poolkv_consensus poolkv_file_disk poolkv_memory_disk)

if(POOLKV_SABOTAGE)
  add_test(NAME consensus_without_new-disk-new-id
           COMMAND consensus_test --gtest_filter=NodeTest.ARetiredDiskEndsAndLeaves*)
  set_tests_properties(consensus_without_new-disk-new-id PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=new-disk-new-id)
  # In the simulator, relayed rosters make up for it.
  add_test(NAME consensus_without_lead-in-step
           COMMAND consensus_test --gtest_filter=NodeTest.ALeaderThatIsCutOffFromTheRoots*)
  set_tests_properties(consensus_without_lead-in-step PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=lead-in-step)
  # The simulator catches this too seldom to be relied on.
  add_test(NAME consensus_without_abstain-below-floor
           COMMAND consensus_test --gtest_filter=NodeTest.AnOldDiskVotesInNoQuorumRead*)
  set_tests_properties(consensus_without_abstain-below-floor PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=abstain-below-floor)
  # The simulator seldom strikes at the very moment that these need.
  foreach(safeguard successor-first one-vote-for-a-name leave-as-learner seal-changes share-commits)
    add_test(NAME consensus_without_${safeguard}
             COMMAND consensus_test --gtest_filter=MembersTest.*:PlacementTest.*)
    set_tests_properties(consensus_without_${safeguard} PROPERTIES LABELS sabotage WILL_FAIL ON
                         ENVIRONMENT POOLKV_WITHOUT=${safeguard})
  endforeach()
  add_test(NAME consensus_without_outbid-backups
           COMMAND consensus_test --gtest_filter=BackupsTest.ALeaderGoesBeyond*)
  set_tests_properties(consensus_without_outbid-backups PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=outbid-backups)
  # One test for each, since raft may abort on a false log, which would not count as a failure.
  set(safeguards masters-witness replace-false-log doubt-false-root
                 refute-false-past record-commits doubt-forgotten
                 hear-linked-masters rest-failed-targets
                 await-every-voter await-owners await-seen-entries keep-applied
                 await-silent-owners doubt-old-placement)
  set(tests ALoneVoter ABackupsUnapplied AFalseRoot WhatItHasCommitted NorIsItIfItsLastEntry
            ALongHistoryVouches NoOrderGivesUp ATransferTargetWhoseVotes
            WaitsForEveryVoterAnd WaitsForMostOwners NoGroupElectsWhileOne NoSideOfAFork
            NoTwoSetsOfOwners ALeaderWithAnOutdatedPlacement)
  foreach(safeguard test IN ZIP_LISTS safeguards tests)
    add_test(NAME consensus_without_${safeguard}
             COMMAND consensus_test --gtest_filter=*.${test}*)
    set_tests_properties(consensus_without_${safeguard} PROPERTIES LABELS sabotage WILL_FAIL ON
                         ENVIRONMENT POOLKV_WITHOUT=${safeguard})
  endforeach()
endif()
