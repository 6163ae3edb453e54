add_library(poolkv_memory_disk STATIC memory_disk.cc)
target_include_directories(poolkv_memory_disk PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(poolkv_memory_disk PUBLIC poolkv_base)

poolkv_test(consensus_test
  SOURCES chaos_test.cc file_disk_test.cc fleet.cc history.cc name_guard_test.cc node_test.cc
  LIBRARIES poolkv_consensus poolkv_file_disk poolkv_memory_disk)
