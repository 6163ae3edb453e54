add_library(poolkv_bench_common STATIC
  command.cc cpu.cc histogram.cc payload.cc plot.cc process.cc progress.cc report.cc scratch_cluster.cc)
target_include_directories(poolkv_bench_common PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(poolkv_bench_common PUBLIC poolkv_local fmt::fmt nlohmann_json::nlohmann_json)
