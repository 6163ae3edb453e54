poolkv_bench_command(fanout SOURCES fanout_command.cc host.cc relay_trees.cc
                     LIBRARIES poolkv_bench_replayer poolkv_local)
