add_executable(poolkv-master fence_note.cc format.cc huge_pages.cc main.cc options.cc cluster_id.cc server.cc health_reporter.cc)
target_link_libraries(poolkv-master PRIVATE poolkv_consensus poolkv_file_disk poolkv_master_core
                                            poolkv_admin)
