add_library(poolkv_bench_workload STATIC burst.cc drawn.cc flood.cc generate.cc ideal_lru.cc storm.cc trace.cc
                                         trace_file.cc workloads.cc)
target_include_directories(poolkv_bench_workload PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(poolkv_bench_workload PUBLIC poolkv_base
                                            PRIVATE fmt::fmt nlohmann_json::nlohmann_json)
