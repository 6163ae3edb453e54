# The program carries the Python side of Mooncake's session as a string.
file(READ stores/mooncake_bridge.py bridge)
file(CONFIGURE OUTPUT mooncake_bridge.inc CONTENT "R\"python(@bridge@)python\"" @ONLY)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS stores/mooncake_bridge.py)

add_library(poolkv_bench_replayer STATIC
  crew.cc director.cc experiment.cc figures.cc holder.cc ledger.cc player.cc seat.cc summary.cc victims.cc
  records.cc savers.cc script.cc worker.cc
  comparison.cc
  stores/buffers.cc stores/loopback.cc stores/peer.cc stores/sockets_of.cc
  stores/mooncake.cc stores/mooncake_session.cc
  stores/deafen.cc stores/node_faults.cc stores/poolkv.cc stores/poolkv_session.cc
  stores/memcached.cc stores/pipeline.cc stores/redis.cc stores/sharded.cc
  stores/throttle.cc stores/yuanrong.cc)
target_include_directories(poolkv_bench_replayer PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(poolkv_bench_replayer PUBLIC poolkv_bench_common poolkv_bench_workload poolkv_net
                                            PRIVATE poolkv_local poolkv_transfer ${CMAKE_DL_LIBS})

poolkv_bench_command(replay SOURCES flood_command.cc replay_command.cc storm_command.cc sweep_command.cc
                     LIBRARIES poolkv_bench_replayer)

# Only where `make peers` has installed openYuanrong. The glob makes the build notice that.
set(peers ${PROJECT_BINARY_DIR}/peers)
file(GLOB yuanrong_client CONFIGURE_DEPENDS ${peers}/yuanrong/lib/libdatasystem.so)
if(yuanrong_client)
  add_library(yuanrong_session MODULE stores/buffers.cc stores/yuanrong_session.cc)
  set_target_properties(yuanrong_session PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${peers})
  target_include_directories(yuanrong_session SYSTEM PRIVATE ${peers}/yuanrong/include)
  target_include_directories(yuanrong_session PRIVATE
                             $<TARGET_PROPERTY:poolkv_bench_replayer,INCLUDE_DIRECTORIES>)
  target_link_libraries(yuanrong_session PRIVATE poolkv_base ${yuanrong_client})
  # Unlike a RUNPATH, an RPATH also finds the libraries that the client needs in turn.
  target_link_options(yuanrong_session PRIVATE LINKER:--disable-new-dtags)
  add_dependencies(poolkv-bench yuanrong_session)
endif()
