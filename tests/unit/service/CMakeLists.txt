poolkv_test(service_test
  SOURCES event_merger_test.cc flags_test.cc http_test.cc orders_test.cc status_test.cc
  LIBRARIES poolkv_admin)

if(POOLKV_SABOTAGE)
  add_test(NAME service_without_hear-every-master COMMAND service_test --gtest_filter=OrdersTest.*)
  set_tests_properties(service_without_hear-every-master PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=hear-every-master)
endif()
