poolkv_test(pool_test SOURCES available_memory_test.cc pool_test.cc segments_test.cc LIBRARIES poolkv_pool)
poolkv_test(read_lease_stress_test SOURCES read_lease_stress_test.cc LIBRARIES poolkv_client_harness)

if(POOLKV_SABOTAGE)
  set(safeguards recheck-hits quarantine-writes distrust-in-place hide-from-older)
  set(tests PoolTest.NothingIsServed* PoolTest.OnlyAWriteLease* PoolTest.OnlyACopiedValue*
            PoolTest.AnOlderClient*)
  foreach(safeguard test IN ZIP_LISTS safeguards tests)
    add_test(NAME pool_without_${safeguard} COMMAND pool_test --gtest_filter=${test})
    set_tests_properties(pool_without_${safeguard} PROPERTIES LABELS sabotage WILL_FAIL ON
                         ENVIRONMENT POOLKV_WITHOUT=${safeguard})
  endforeach()
endif()
