poolkv_bench_command(remote
  SOURCES against_the_wire.cc bad_source.cc bare_tcp.cc overlap.cc remote_command.cc repair_storm.cc
          small_behind_large.cc testbed.cc
  LIBRARIES poolkv_pool poolkv_transfer)
