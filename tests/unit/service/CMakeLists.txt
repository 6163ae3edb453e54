poolkv_test(service_test
  SOURCES event_merger_test.cc flags_test.cc http_test.cc orders_test.cc status_test.cc
  LIBRARIES poolkv_admin)

if(POOLKV_SABOTAGE)
  foreach(safeguard hear-every-master hear-every-owner)
    add_test(NAME service_without_${safeguard} COMMAND service_test --gtest_filter=OrdersTest.*)
    set_tests_properties(service_without_${safeguard} PROPERTIES LABELS sabotage WILL_FAIL ON
                         ENVIRONMENT POOLKV_WITHOUT=${safeguard})
  endforeach()
endif()
