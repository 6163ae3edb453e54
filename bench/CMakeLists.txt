find_package(fmt REQUIRED)

add_subdirectory(common)

add_executable(poolkv-bench main.cc)
target_link_libraries(poolkv-bench PRIVATE poolkv_bench_common CLI11::CLI11)

# poolkv_bench_command(NAME SOURCES files... LIBRARIES targets...) links a subcommand into the
# program. It is an object library, since nothing refers to its registration.
function(poolkv_bench_command name)
  cmake_parse_arguments(ARG "" "" "SOURCES;LIBRARIES" ${ARGN})
  add_library(poolkv_bench_${name} OBJECT ${ARG_SOURCES})
  target_link_libraries(poolkv_bench_${name} PUBLIC poolkv_bench_common ${ARG_LIBRARIES})
  target_link_libraries(poolkv-bench PRIVATE poolkv_bench_${name})
endfunction()

add_subdirectory(workload)
add_subdirectory(space)
add_subdirectory(replay)
add_subdirectory(local)
add_subdirectory(remote)
add_subdirectory(limits)
add_subdirectory(fanout)
add_subdirectory(control)
add_subdirectory(table)
