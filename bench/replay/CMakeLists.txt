# The program carries the Python side of Mooncake's session as a string.
file(READ stores/mooncake_bridge.py bridge)
file(CONFIGURE OUTPUT mooncake_bridge.inc CONTENT "R\"python(@bridge@)python\"" @ONLY)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS stores/mooncake_bridge.py)

add_library(poolkv_bench_replayer STATIC
  crew.cc director.cc experiment.cc figures.cc holder.cc ledger.cc player.cc seat.cc summary.cc victims.cc
  worker.cc
  stores/buffers.cc stores/loopback.cc
  stores/mooncake.cc stores/mooncake_session.cc
  stores/deafen.cc stores/node_faults.cc stores/poolkv.cc stores/poolkv_session.cc
  stores/redis.cc stores/resp.cc)
target_include_directories(poolkv_bench_replayer PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(poolkv_bench_replayer PUBLIC poolkv_bench_common poolkv_bench_workload
                                            PRIVATE poolkv_local ${CMAKE_DL_LIBS})

poolkv_bench_command(replay SOURCES replay_command.cc storm_command.cc sweep_command.cc
                     LIBRARIES poolkv_bench_replayer)
