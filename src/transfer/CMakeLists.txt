add_library(poolkv_transfer STATIC
  carrier.cc channel.cc context.cc link.cc pull_link.cc puller.cc ration.cc serve_link.cc server.cc
  source.cc sources.cc tcp_transport.cc wire.cc)
target_link_libraries(poolkv_transfer PUBLIC poolkv_net poolkv_protocol absl::btree absl::flat_hash_map
  PRIVATE absl::flat_hash_set absl::inlined_vector spdlog::spdlog)
