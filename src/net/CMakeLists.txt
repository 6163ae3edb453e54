add_library(poolkv_net STATIC
  address.cc credentials.cc dialer.cc event_loop.cc frame.cc greeting.cc issue.cc link.cc links.cc
  listener.cc role_secret.cc socket.cc stream.cc timer.cc)
target_link_libraries(poolkv_net PUBLIC poolkv_base absl::node_hash_map OpenSSL::SSL
  PRIVATE spdlog::spdlog)
