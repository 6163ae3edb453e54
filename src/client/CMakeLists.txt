set(sources client.cc deadline.cc errors.cc fork_guard.cc lease.cc queue.cc tagging.cc threads.cc
            attach/attachment.cc attach/channel.cc attach/connection.cc attach/handshake.cc
            attach/loan_inbox.cc attach/guarded_mapping.cc attach/slot_buffer.cc
            copy/copier.cc copy/copy_threads.cc copy/direct_read.cc
            read/local_hit.cc read/lookup.cc read/reads.cc read/stopwatch.cc read/stream.cc
            read/probes.cc read/routing.cc read/shared_checksums.cc read/verifying.cc
            write/commits.cc write/filling.cc write/writable_rooms.cc write/writes.cc)

add_library(poolkv_client_objects OBJECT ${sources})
target_link_libraries(poolkv_client_objects PRIVATE poolkv_pool poolkv_wire)
# A stub for a call to a library is one more cold page in a local hit.
target_compile_options(poolkv_client_objects PRIVATE -fno-semantic-interposition -fno-plt)

# For programs and modules that should need no library of ours when they run.
add_library(poolkv_client_static STATIC $<TARGET_OBJECTS:poolkv_client_objects>)

add_library(poolkv_client SHARED $<TARGET_OBJECTS:poolkv_client_objects>)
set_target_properties(poolkv_client PROPERTIES
  OUTPUT_NAME poolkv VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
target_link_options(poolkv_client PRIVATE
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map LINKER:--as-needed)

foreach(library poolkv_client poolkv_client_static)
  target_include_directories(${library} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
  target_compile_features(${library} PUBLIC cxx_std_20)
  target_link_libraries(${library} PRIVATE poolkv_pool poolkv_wire)
endforeach()
