# It only prints, so one build of it is enough.
if(POOLKV_SANITIZE OR POOLKV_SABOTAGE)
  return()
endif()

add_executable(record-format record.cc)
target_compile_options(record-format PRIVATE -O0 -g0)
target_link_libraries(record-format PRIVATE poolkv_file_disk poolkv_master_core poolkv_pool
                                            poolkv_transfer spdlog::spdlog)
set_target_properties(record-format PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
