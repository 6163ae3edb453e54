poolkv_bench_command(local SOURCES hits.cc local_command.cc pool_command.cc touch.cc)
