add_library(poolkv_owner_ipc STATIC former_workers.cc gateway.cc lease_watch.cc mapping_watch.cc peer.cc reaper.cc
                                    unix_listener.cc worker.cc)
target_link_libraries(poolkv_owner_ipc PUBLIC poolkv_pool poolkv_net PRIVATE spdlog::spdlog)
