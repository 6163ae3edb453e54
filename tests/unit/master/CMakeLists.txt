poolkv_test(master_test
  SOURCES entry_checks_test.cc
          absences_test.cc asked_work_test.cc drain_line_test.cc fleet_state_test.cc frontend_test.cc grants_test.cc handovers_test.cc heirs_test.cc record_table_test.cc shard_map_test.cc
          shard_state_test.cc namespaces_test.cc pin_ledger_test.cc rounds_test.cc touch_runs_test.cc
          machines_test.cc mirror_choice_test.cc unapplied_test.cc zones_test.cc
          packed_records_test.cc page_heap_test.cc tombstone_ring_test.cc
  LIBRARIES poolkv_master_core)

if(POOLKV_SABOTAGE)
  foreach(safeguard hear-every-master ask-owners-to-recover)
    add_test(NAME master_without_${safeguard} COMMAND master_test --gtest_filter=AbsencesTest.*)
    set_tests_properties(master_without_${safeguard} PROPERTIES LABELS sabotage WILL_FAIL ON
                         ENVIRONMENT POOLKV_WITHOUT=${safeguard})
  endforeach()
  foreach(safeguard reclaim-own-value reclaim-own-place await-heirs inherit-own-pool disinherit-removed
                    spare-silent-copies)
    add_test(NAME master_without_${safeguard} COMMAND master_test --gtest_filter=HeirsTest.*)
    set_tests_properties(master_without_${safeguard} PROPERTIES LABELS sabotage WILL_FAIL ON
                         ENVIRONMENT POOLKV_WITHOUT=${safeguard})
  endforeach()
  foreach(safeguard spare-room-first hear-drains-first)
    add_test(NAME master_without_${safeguard} COMMAND master_test --gtest_filter=Drains.*)
    set_tests_properties(master_without_${safeguard} PROPERTIES LABELS sabotage WILL_FAIL ON
                         ENVIRONMENT POOLKV_WITHOUT=${safeguard})
  endforeach()
  foreach(safeguard abstain-in-clears abstain-before-clears refuse-removed-namespace)
    add_test(NAME master_without_${safeguard} COMMAND master_test --gtest_filter=NamespacesTest.*)
    set_tests_properties(master_without_${safeguard} PROPERTIES LABELS sabotage WILL_FAIL ON
                         ENVIRONMENT POOLKV_WITHOUT=${safeguard})
  endforeach()
endif()

if(POOLKV_SABOTAGE)
  add_test(NAME master_without_count-machines COMMAND master_test --gtest_filter=HeirsTest.HeirsOnOneMachine*)
  set_tests_properties(master_without_count-machines PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=count-machines)
  add_test(NAME master_without_hide-cut-off-relays COMMAND master_test --gtest_filter=Grants.*CutOff*)
  set_tests_properties(master_without_hide-cut-off-relays PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=hide-cut-off-relays)
  add_test(NAME master_without_grant-only-to-listed COMMAND master_test --gtest_filter=QuotaKeeper.*)
  set_tests_properties(master_without_grant-only-to-listed PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=grant-only-to-listed)
  add_test(NAME master_without_group-by-kernel COMMAND master_test --gtest_filter=MachinesTest.*)
  set_tests_properties(master_without_group-by-kernel PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=group-by-kernel)
  add_test(NAME master_without_name-machines-anew COMMAND master_test --gtest_filter=MachinesTest.*)
  set_tests_properties(master_without_name-machines-anew PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=name-machines-anew)
  add_test(NAME master_without_reinstate-formers COMMAND master_test --gtest_filter=HandoversTest.*)
  set_tests_properties(master_without_reinstate-formers PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=reinstate-formers)
endif()
