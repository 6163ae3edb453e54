add_library(poolkv_net STATIC
  io/address.cc io/dialer.cc io/epoll.cc io/event_loop.cc io/followed_name.cc io/listener.cc
  io/interfaces.cc io/socket.cc io/timer.cc
  links/frame.cc links/handshake.cc links/link.cc links/links.cc
  tls/credentials.cc tls/issue.cc tls/key_files.cc tls/role.cc tls/stream.cc)
target_link_libraries(poolkv_net PUBLIC poolkv_protocol absl::node_hash_map OpenSSL::SSL
  PRIVATE spdlog::spdlog)
