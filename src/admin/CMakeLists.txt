add_library(poolkv_admin STATIC json.cc order.cc session.cc status.cc)
target_link_libraries(poolkv_admin PUBLIC poolkv_protocol poolkv_service
                                   PRIVATE nlohmann_json::nlohmann_json)
