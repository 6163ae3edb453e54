file(GLOB sources CONFIGURE_DEPENDS linearizable/*)
set(program ${PROJECT_BINARY_DIR}/test-bin/linearizable)
add_custom_command(
  OUTPUT ${program}
  COMMAND ${POOLKV_GO} build -buildvcs=false -o ${program} .
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/linearizable
  DEPENDS ${sources})
add_custom_target(linearizable ALL DEPENDS ${program})

add_executable(recording-worker cpp/buffers.cc cpp/every_call.cc cpp/log.cc cpp/main.cc)
target_link_libraries(recording-worker PRIVATE poolkv_client nlohmann_json::nlohmann_json
                                               OpenSSL::Crypto)
set_target_properties(recording-worker PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                  ${PROJECT_BINARY_DIR}/test-bin)
