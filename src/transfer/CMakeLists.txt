# What a worker needs to read a link that it is lent.
add_library(poolkv_wire STATIC seal/cipher.cc tcp/reply_stream.cc tcp/wire.cc)
target_link_libraries(poolkv_wire PUBLIC poolkv_protocol PRIVATE poolkv_aegis)

if(POOLKV_CLIENT_ONLY)
  return()
endif()

add_library(poolkv_transfer STATIC
  tcp/io_thread.cc tcp/channel.cc tcp/context.cc tcp/introduction.cc tcp/lent_links.cc tcp/link.cc tcp/pull_link.cc tcp/puller.cc policy/inflight_limiter.cc tcp/serve_link.cc tcp/server.cc
  policy/backlog_meter.cc tcp/question_link.cc tcp/question_links.cc tcp/source.cc tcp/sources.cc tcp/tcp_transport.cc
  cards/cards.cc cards/paths.cc tcp/path_watch.cc seal/records.cc tcp/sealed_replies.cc tcp/spool.cc)
target_link_libraries(poolkv_transfer PUBLIC poolkv_net poolkv_pool poolkv_wire absl::btree absl::flat_hash_map
  PRIVATE absl::flat_hash_set absl::inlined_vector spdlog::spdlog)
