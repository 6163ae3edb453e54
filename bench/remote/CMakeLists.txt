add_library(poolkv_bench_bare_tcp STATIC bare_tcp.cc sealed_end.cc)
target_link_libraries(poolkv_bench_bare_tcp PUBLIC poolkv_bench_common poolkv_pool poolkv_transfer)

poolkv_bench_command(remote
  SOURCES against_the_wire.cc bad_source.cc disk_command.cc full_rate.cc long_match.cc
          long_prefix.cc overlap.cc remote_command.cc repair_storm.cc routing.cc
          small_behind_large.cc testbed.cc
  LIBRARIES poolkv_bench_bare_tcp)
