poolkv_test(transfer_test
  SOURCES bad_receiver_test.cc bad_source_test.cc intruder_test.cc pull_test.cc clog_detector_test.cc inflight_limiter_test.cc
          lent_links_test.cc reply_stream_test.cc backlog_meter_test.cc test_owner.cc
          cipher_test.cc question_links_test.cc
  LIBRARIES poolkv_transfer)
