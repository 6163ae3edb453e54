add_library(poolkv_net STATIC
  io/address.cc tls/credentials.cc io/dialer.cc io/epoll.cc io/event_loop.cc links/frame.cc links/handshake.cc tls/issue.cc links/link.cc links/links.cc
  io/followed_name.cc io/listener.cc io/socket.cc tls/stream.cc io/timer.cc)
target_link_libraries(poolkv_net PUBLIC poolkv_base absl::node_hash_map OpenSSL::SSL
  PRIVATE spdlog::spdlog)
