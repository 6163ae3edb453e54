poolkv_bench_command(fanout SOURCES fanout_command.cc host.cc relay_trees.cc)
