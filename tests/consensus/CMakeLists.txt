add_library(poolkv_memory_disk STATIC memory_disk.cc)
target_include_directories(poolkv_memory_disk PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(poolkv_memory_disk PUBLIC poolkv_base)
