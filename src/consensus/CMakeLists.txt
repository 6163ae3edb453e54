find_program(POOLKV_GO go REQUIRED DOC "The Go toolchain, 1.26 or later")
set(binding ${CMAKE_CURRENT_BINARY_DIR}/libpoolkv_raft.a)
file(GLOB binding_sources CONFIGURE_DEPENDS raft/etcd/*.go raft/etcd/go.*)
# cgo then tells the sanitizer of each call into Go, and installs its signal handlers through libc.
if(POOLKV_SANITIZE STREQUAL "thread")
  set(cgo_flags CGO_CFLAGS=-fsanitize=thread CGO_LDFLAGS=-fsanitize=thread)
endif()
add_custom_command(
  OUTPUT ${binding}
  COMMAND ${CMAKE_COMMAND} -E env CGO_ENABLED=1 CC=${CMAKE_C_COMPILER} ${cgo_flags}
          ${POOLKV_GO} build -buildmode=c-archive -buildvcs=false -trimpath -o ${binding} .
  DEPENDS ${binding_sources}
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/raft/etcd
  COMMENT "Building the binding to etcd's raft")
add_custom_target(poolkv_raft_binding DEPENDS ${binding})

# Apart from the rest, so that the tool needs no Go.
add_library(poolkv_census STATIC recovery/census.cc)
target_link_libraries(poolkv_census PUBLIC poolkv_base)

add_library(poolkv_consensus STATIC
  frame_checks.cc leader.cc node.cc peers.cc replica.cc replica_set.cc replica_state.cc
  election/election_timer.cc
  leadership/fitness.cc leadership/transfer.cc
  membership/member_changes.cc membership/placement.cc
  raft/raft.cc
  recovery/format.cc recovery/node_recovery.cc recovery/rejoin.cc recovery/retirement.cc
  recovery/roll_call.cc recovery/run_table.cc recovery/stoppage.cc recovery/witness.cc
  snapshot/checkpoints.cc snapshot/snapshot.cc snapshot/snapshot_stream.cc
  storage/log.cc)
add_dependencies(poolkv_consensus poolkv_raft_binding)
target_link_libraries(poolkv_consensus PUBLIC poolkv_census PRIVATE ${binding})

add_library(poolkv_file_disk STATIC
  storage/file_disk.cc storage/file_log.cc storage/folder.cc storage/folder_watch.cc
  storage/label.cc storage/manifest.cc
  storage/record_file.cc storage/segment_stock.cc storage/snapshot_files.cc)
target_link_libraries(poolkv_file_disk PUBLIC poolkv_base)
