find_program(POOLKV_GO go REQUIRED DOC "The Go toolchain, 1.26 or later")
set(binding ${CMAKE_CURRENT_BINARY_DIR}/libpoolkv_raft.a)
file(GLOB binding_sources CONFIGURE_DEPENDS etcd/*.go etcd/go.*)
add_custom_command(
  OUTPUT ${binding}
  COMMAND ${CMAKE_COMMAND} -E env CGO_ENABLED=1 CC=${CMAKE_C_COMPILER}
          ${POOLKV_GO} build -buildmode=c-archive -buildvcs=false -trimpath -o ${binding} .
  DEPENDS ${binding_sources}
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/etcd
  COMMENT "Building the binding to etcd's raft")
add_custom_target(poolkv_raft_binding DEPENDS ${binding})

add_library(poolkv_consensus STATIC
  checkpoints.cc election_timer.cc format.cc lag.cc leader.cc ledger.cc log.cc node.cc peers.cc
  placement.cc raft.cc rejoin.cc replica.cc snapshot.cc snapshot_stream.cc)
add_dependencies(poolkv_consensus poolkv_raft_binding)
target_link_libraries(poolkv_consensus PUBLIC poolkv_base PRIVATE ${binding})

add_library(poolkv_file_disk STATIC
  files/file_disk.cc files/file_log.cc files/record_file.cc files/segment_stock.cc
  files/snapshot_files.cc)
target_link_libraries(poolkv_file_disk PUBLIC poolkv_base)
