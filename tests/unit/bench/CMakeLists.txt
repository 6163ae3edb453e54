poolkv_test(bench_test
  SOURCES buffers_test.cc comparison_test.cc histogram_test.cc ledger_test.cc payload_test.cc
          replay_test.cc workload_test.cc
  LIBRARIES poolkv_bench_replayer)

add_test(NAME bench_fanout COMMAND poolkv-bench fanout --hosts 4 --readers 40 --rounds 2 --blocks 4)
