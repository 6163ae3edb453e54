add_library(poolkv_local STATIC local/cluster.cc local/folder.cc local/launch.cc local/plan.cc
                                local/ports.cc local/process.cc)
target_link_libraries(poolkv_local PUBLIC poolkv_admin poolkv_client_static
                                   PRIVATE nlohmann_json::nlohmann_json)

add_executable(poolkv
  cluster_commands.cc key_commands.cc main.cc member_commands.cc recovery_commands.cc status_text.cc watch_commands.cc
  namespace_commands.cc upgrade_commands.cc with_fleet.cc)
target_link_libraries(poolkv PRIVATE poolkv_local nlohmann_json::nlohmann_json)
