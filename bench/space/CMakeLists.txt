poolkv_bench_command(space
  SOURCES admission_command.cc model_fleet.cc model_owner.cc model_tiers.cc space_command.cc
  LIBRARIES poolkv_bench_workload poolkv_master_core poolkv_owner_space)
