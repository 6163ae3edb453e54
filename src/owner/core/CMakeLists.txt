add_library(poolkv_owner_core STATIC
  alarms.cc
  attempts.cc
  auditor.cc
  copies.cc
  deletes.cc
  evictor.cc
  fetcher.cc
  fleet.cc
  lookups.cc
  master_links.cc
  owner.cc
  puts.cc
  reads.cc
  repairs.cc
  replicas.cc
  reservations.cc
  sender.cc
  shard_writes.cc
  waiting_room.cc
  write_window.cc
)
target_link_libraries(poolkv_owner_core PUBLIC poolkv_protocol poolkv_owner_space absl::btree
                                               absl::flat_hash_map absl::inlined_vector)
