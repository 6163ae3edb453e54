poolkv_bench_command(limits
  SOURCES limits_command.cc memory.cc round_trips.cc
  LIBRARIES poolkv_bench_bare_tcp poolkv_net)
