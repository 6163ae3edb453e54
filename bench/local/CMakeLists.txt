poolkv_bench_command(local SOURCES copies_command.cc hits.cc local_command.cc pool_command.cc touch.cc)
