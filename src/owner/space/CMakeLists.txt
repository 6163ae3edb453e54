add_library(poolkv_owner_space STATIC blocks.cc clearing.cc fitting.cc layout.cc placer.cc range_set.cc
                                      ranking.cc reserve.cc space.cc tidying.cc worths.cc)
target_link_libraries(poolkv_owner_space PUBLIC poolkv_protocol absl::btree)
