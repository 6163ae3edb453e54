add_library(poolkv_master_core STATIC
  event_feed.cc
  fleet_state.cc
  founding.cc
  grants.cc
  line.cc
  master.cc
  owner_delays.cc
  record_table.cc
  repairer.cc
  root.cc
  roster.cc
  serving_leases.cc
  settlement.cc
  shard.cc
  shard_leader.cc
  shard_map.cc
  shard_snapshot.cc
  shard_state.cc
  write_ledger.cc
)
target_link_libraries(poolkv_master_core PUBLIC poolkv_protocol absl::btree absl::flat_hash_map
                                                absl::inlined_vector)
