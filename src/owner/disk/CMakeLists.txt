add_library(poolkv_owner_disk STATIC disk_files.cc drive_threads.cc file_drive.cc
                                     index_format.cc operation.cc)
target_link_libraries(poolkv_owner_disk PUBLIC poolkv_owner_core PRIVATE poolkv_service spdlog::spdlog)
