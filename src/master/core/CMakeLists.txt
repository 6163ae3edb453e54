add_library(poolkv_master_core STATIC
  event_feed.cc
  membership/fleet_state.cc
  membership/bootstrap.cc
  shard_leader/grants.cc
  frontend/frontend.cc
  frontend/link_queue.cc
  frontend/link_gate.cc
  master.cc
  shard_state/record_table.cc
  shard_leader/repairer.cc
  membership/owner_links.cc
  membership/retention_planner.cc
  membership/root.cc
  membership/roster.cc
  shard_leader/serving_leases.cc
  shard_leader/revocation_tracker.cc
  shard.cc
  shard_leader/shard_leader.cc
  membership/shard_map.cc
  shard_state/shard_snapshot.cc
  shard_state/shard_state.cc
  shard_state/dedup_table.cc
  shard_state/unapplied.cc
)
target_link_libraries(poolkv_master_core PUBLIC poolkv_protocol absl::btree absl::flat_hash_map
                                                absl::inlined_vector)
