add_library(poolkv_owner_workers STATIC door.cc gateway.cc lease_watch.cc peer.cc worker.cc)
target_link_libraries(poolkv_owner_workers PUBLIC poolkv_pool poolkv_net PRIVATE spdlog::spdlog)
