add_library(poolkv_rig STATIC rig.cc)
target_include_directories(poolkv_rig PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(poolkv_rig PUBLIC poolkv_master_core poolkv_owner_core)

poolkv_test(cores_test SOURCES allegiance_test.cc attempts_test.cc quorum_reads_test.cc gate_test.cc
  cores_test.cc LIBRARIES poolkv_rig)

poolkv_test(fetch_times_test SOURCES fetch_times_test.cc LIBRARIES poolkv_owner_core)
poolkv_test(link_warmer_test SOURCES link_warmer_test.cc LIBRARIES poolkv_owner_core)
