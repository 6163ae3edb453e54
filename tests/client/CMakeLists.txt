add_library(poolkv_client_harness STATIC harness.cc lone_owner.cc)
target_include_directories(poolkv_client_harness PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(poolkv_client_harness PUBLIC poolkv_client_static poolkv_owner_workers)

poolkv_test(client_test SOURCES calls_test.cc lifetime_test.cc queue_test.cc gateway_test.cc
            LIBRARIES poolkv_client_harness)
