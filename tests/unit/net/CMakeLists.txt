poolkv_test(net_test SOURCES credentials_test.cc event_loop_test.cc followed_name_test.cc frame_test.cc links_test.cc
            key_renewal_test.cc LIBRARIES poolkv_net)

if(POOLKV_SABOTAGE)
  add_test(NAME net_without_renew-tls-keys COMMAND net_test --gtest_filter=KeyRenewal.*)
  set_tests_properties(net_without_renew-tls-keys PROPERTIES LABELS sabotage WILL_FAIL ON
                       ENVIRONMENT POOLKV_WITHOUT=renew-tls-keys)
endif()
