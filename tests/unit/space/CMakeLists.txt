poolkv_test(space_test
  SOURCES placer_test.cc eviction_policy_test.cc quotas_test.cc space_test.cc
  LIBRARIES poolkv_owner_space poolkv_master_core)

if(POOLKV_SABOTAGE)
  foreach(safeguard evict-by-quota count-undecided)
    add_test(NAME space_without_${safeguard} COMMAND space_test --gtest_filter=Quotas.*)
    set_tests_properties(space_without_${safeguard} PROPERTIES LABELS sabotage WILL_FAIL ON
                         ENVIRONMENT POOLKV_WITHOUT=${safeguard})
  endforeach()
endif()
