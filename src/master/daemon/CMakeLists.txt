add_executable(poolkv-master cluster_id.cc explanations.cc format.cc health_reporter.cc huge_pages.cc
                             link_thread.cc main.cc options.cc order_reader.cc acceptor.cc server.cc
                             stop_gate.cc summoner.cc go_runtime.cc)
target_link_libraries(poolkv-master PRIVATE poolkv_consensus poolkv_file_disk poolkv_master_core
                                            poolkv_admin)
target_link_options(poolkv-master PRIVATE LINKER:--wrap=pthread_create)  # go_runtime.cc
