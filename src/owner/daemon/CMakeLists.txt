add_executable(poolkv-owner daemon.cc fresh_start.cc main.cc memory_trust.cc
                            metrics.cc options.cc outbox.cc)
target_link_libraries(poolkv-owner PRIVATE
  poolkv_owner_core poolkv_owner_ipc poolkv_pool poolkv_service poolkv_transfer)
