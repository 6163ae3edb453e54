add_library(poolkv_owner_core STATIC
  alarms.cc
  read/attempts.cc
  repair/auditor.cc
  copies/copies.cc
  write/deletes.cc
  copies/evictor.cc
  read/fetcher.cc
  cluster/allegiance.cc
  cluster/departure.cc
  cluster/fleet.cc
  cluster/link_warmer.cc
  read/lookups.cc
  cluster/master_links.cc
  cluster/prober.cc
  cluster/suspect_disks.cc
  owner.cc
  write/puts.cc
  read/quorum_tally.cc
  cluster/hedge_policy.cc
  read/quorum_reads.cc
  read/reader_cap.cc
  read/reads.cc
  repair/repairs.cc
  repair/disowns.cc
  repair/scrubber.cc
  write/replicas.cc
  write/reservations.cc
  read/sender.cc
  write/shard_writes.cc
  copies/allocation_queue.cc
  write/verifier.cc
  write/write_window.cc
)
target_link_libraries(poolkv_owner_core PUBLIC poolkv_protocol poolkv_owner_space absl::btree
                                               absl::flat_hash_map absl::inlined_vector)
