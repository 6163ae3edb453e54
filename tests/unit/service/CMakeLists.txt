poolkv_test(service_test
  SOURCES event_merger_test.cc flags_test.cc log_sink_test.cc http_test.cc order_files_test.cc
          order_test.cc roll_calls_test.cc status_test.cc
  LIBRARIES poolkv_admin)
