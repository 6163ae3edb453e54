poolkv_test(transfer_test
  SOURCES bad_receiver_test.cc bad_source_test.cc intruder_test.cc pull_test.cc clog_detector_test.cc inflight_limiter_test.cc
          lent_links_test.cc reply_stream_test.cc backlog_meter_test.cc test_owner.cc
          cipher_test.cc records_test.cc sealed_replies_test.cc question_links_test.cc cards_test.cc
          old_links_test.cc
  LIBRARIES poolkv_transfer)

if(POOLKV_SABOTAGE)
  set(safeguards check-seals key-each-loan)
  set(tests SealedRepliesTest.NothingComesOfAChunkWithAnyByteChanged SealedLoans.AKeyOpens*)
  foreach(safeguard test IN ZIP_LISTS safeguards tests)
    add_test(NAME transfer_without_${safeguard} COMMAND transfer_test --gtest_filter=${test})
    set_tests_properties(transfer_without_${safeguard} PROPERTIES LABELS sabotage WILL_FAIL ON
                         ENVIRONMENT POOLKV_WITHOUT=${safeguard})
  endforeach()
endif()
