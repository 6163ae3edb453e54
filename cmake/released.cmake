# scripts/build-released adds this to an earlier release's own build.

set(CMAKE_UNITY_BUILD ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 20)

function(adapt_release_0_1)
  # Their private names clash with their neighbours'.
  set_source_files_properties(
    src/client/attach/lone_mapping.cc
    src/master/core/shard_leader/shortfall.cc
    src/master/core/shard_state/shard_snapshot.cc
    src/master/core/shard_state/unapplied.cc
    src/owner/core/cluster/prober.cc
    TARGET_DIRECTORY poolkv_client_objects poolkv_master_core poolkv_owner_core
    PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

  # It includes .cc files for their private types, and the linker drops their code.
  add_executable(record-format ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/../tests/formats/record_released.cc)
  target_compile_options(record-format PRIVATE -O0 -w -ffunction-sections -fdata-sections)
  target_link_options(record-format PRIVATE LINKER:--gc-sections LINKER:--allow-multiple-definition)
endfunction()

function(adapt_the_release)
  add_custom_target(for-upgrades)
  if(PROJECT_VERSION VERSION_EQUAL 0.1)
    adapt_release_0_1()
  else()
    add_dependencies(for-upgrades poolkv-keeper)
    add_executable(record-format tests/formats/record.cc)
    target_compile_options(record-format PRIVATE -O0)
  endif()
  target_link_libraries(record-format PRIVATE poolkv_file_disk poolkv_master_core poolkv_pool
                                              poolkv_transfer spdlog::spdlog)
  add_dependencies(for-upgrades poolkv poolkv-master poolkv-owner record-format _core)
endfunction()
cmake_language(DEFER CALL adapt_the_release)
