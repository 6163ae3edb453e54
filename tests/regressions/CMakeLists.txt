add_executable(forge-order forge_order.cc)
target_link_libraries(forge-order PRIVATE poolkv_admin)
set_target_properties(forge-order PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
