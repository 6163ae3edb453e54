add_library(poolkv_keeper STATIC deposit.cc messages.cc presence.cc)
target_link_libraries(poolkv_keeper PUBLIC poolkv_pool PRIVATE spdlog::spdlog)

add_executable(poolkv-keeper main.cc)
target_link_libraries(poolkv-keeper PRIVATE poolkv_keeper poolkv_owner_ipc poolkv_service)
