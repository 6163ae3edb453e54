poolkv_bench_command(table
  SOURCES shard_traffic.cc table_command.cc
  LIBRARIES poolkv_master_core)
