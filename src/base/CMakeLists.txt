add_library(poolkv_base STATIC check.cc checksum.cc checksum_kernels.cc clock.cc digest.cc
                               master_id.cc private_path.cc scheduling.cc system.cc tags.cc
                               text.cc)
target_include_directories(poolkv_base PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(poolkv_base PUBLIC Boost::headers Threads::Threads PkgConfig::sodium
                                  PRIVATE PkgConfig::isal)
if(POOLKV_SABOTAGE)
  target_sources(poolkv_base PRIVATE sabotage.cc)
endif()
