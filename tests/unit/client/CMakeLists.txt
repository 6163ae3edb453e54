add_library(poolkv_client_harness STATIC harness.cc lone_owner.cc)
target_include_directories(poolkv_client_harness PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(poolkv_client_harness PUBLIC poolkv_client_static poolkv_owner_ipc)

poolkv_test(client_test SOURCES busy_cores_test.cc calls_test.cc copies_test.cc lifetime_test.cc queue_test.cc
            gateway_test.cc interruptions_test.cc shared_checksums_test.cc slots_test.cc stream_test.cc LIBRARIES poolkv_client_harness)

poolkv_test(checked_copy_test SOURCES checked_copy_test.cc LIBRARIES poolkv_client_harness)

poolkv_test(client_cluster_test SOURCES cluster_test.cc LIBRARIES poolkv_client_harness poolkv_local)
add_dependencies(client_cluster_test poolkv-master poolkv-owner)
set_tests_properties(client_cluster_test PROPERTIES
  ENVIRONMENT POOLKV_BUILD=${PROJECT_BINARY_DIR})

add_test(NAME client_exports
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_exports.sh $<TARGET_FILE:poolkv_client>)

if(POOLKV_SABOTAGE)
  set(safeguards verify-reads compare-both-crcs recheck-unleased end-at-exec)
  set(tests Copies.GiveNoChanged* Copies.GiveNoChanged* Copies.WithoutALease* *ThatCallsExec*)
  foreach(safeguard test IN ZIP_LISTS safeguards tests)
    add_test(NAME client_without_${safeguard} COMMAND client_test --gtest_filter=${test})
    set_tests_properties(client_without_${safeguard} PROPERTIES LABELS sabotage WILL_FAIL ON
                         ENVIRONMENT POOLKV_WITHOUT=${safeguard})
  endforeach()
endif()
