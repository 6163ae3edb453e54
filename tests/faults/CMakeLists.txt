file(GLOB sources CONFIGURE_DEPENDS linearizable/*)
set(program ${PROJECT_BINARY_DIR}/test-bin/linearizable)
add_custom_command(
  OUTPUT ${program}
  COMMAND ${POOLKV_GO} build -buildvcs=false -o ${program} .
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/linearizable
  DEPENDS ${sources})
add_custom_target(linearizable ALL DEPENDS ${program})
