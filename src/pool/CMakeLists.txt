add_library(poolkv_pool STATIC available_memory.cc backing.cc edac.cc fork_fence.cc handover.cc index.cc
                               lease_table.cc mailboxes.cc memory.cc numa.cc pool.cc segments.cc)
target_link_libraries(poolkv_pool PUBLIC poolkv_protocol)
