add_executable(forge-reset forge_reset.cc)
target_link_libraries(forge-reset PRIVATE poolkv_admin)
set_target_properties(forge-reset PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
