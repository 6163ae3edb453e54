add_library(poolkv_transfer STATIC
  tcp/io_thread.cc tcp/channel.cc tcp/context.cc tcp/introduction.cc tcp/link.cc tcp/pull_link.cc tcp/puller.cc policy/inflight_limiter.cc tcp/serve_link.cc tcp/server.cc
  tcp/source.cc tcp/sources.cc tcp/tcp_transport.cc tcp/wire.cc)
target_link_libraries(poolkv_transfer PUBLIC poolkv_net poolkv_protocol absl::btree absl::flat_hash_map
  PRIVATE absl::flat_hash_set absl::inlined_vector spdlog::spdlog)
