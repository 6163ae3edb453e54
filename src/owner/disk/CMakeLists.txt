add_library(poolkv_owner_disk STATIC disk_files.cc disk_index.cc disk_process.cc file_drive.cc
                                     index_format.cc piece_queue.cc value_io.cc witness_files.cc)
target_link_libraries(poolkv_owner_disk PUBLIC poolkv_pool absl::flat_hash_map absl::inlined_vector
                                        PRIVATE poolkv_service spdlog::spdlog PkgConfig::xxhash)
