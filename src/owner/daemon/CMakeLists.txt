add_executable(poolkv-owner acknowledgements.cc daemon.cc daemon_stop.cc fresh_start.cc kept_pool.cc
                            keeper_place.cc main.cc memory_trust.cc metrics.cc
                            options.cc outbox.cc own_cards.cc state_paths.cc
                            table_file.cc)
target_link_libraries(poolkv-owner PRIVATE
  poolkv_keeper poolkv_owner_core poolkv_owner_disk poolkv_owner_ipc poolkv_pool poolkv_service
  poolkv_transfer)
