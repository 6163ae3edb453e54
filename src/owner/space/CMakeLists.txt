add_library(poolkv_owner_space STATIC
  allocator/blocks.cc allocator/layout.cc allocator/range_set.cc
  compaction/compactor.cc compaction/slider.cc
  eviction/eviction_policy.cc eviction/headroom.cc eviction/quota_order.cc eviction/reuse_class.cc
  placement/placer.cc
  space.cc)
target_link_libraries(poolkv_owner_space PUBLIC poolkv_protocol absl::btree)
