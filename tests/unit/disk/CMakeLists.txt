poolkv_test(disk_test SOURCES file_drive_test.cc files_test.cc index_test.cc main.cc scratch_drive.cc
                              tails_test.cc witness_files_test.cc acknowledgements_test.cc
                              ${PROJECT_SOURCE_DIR}/src/owner/daemon/acknowledgements.cc
            LIBRARIES poolkv_owner_disk)

if(POOLKV_SABOTAGE)
  set(safeguards sync-only-in-place)
  set(tests FilesOfADisk.AreNotSynced*)
  list(APPEND safeguards check-unsynced-rows)
  list(APPEND tests IndexOnDisk.LeavesOutForGood*)
  list(APPEND safeguards await-witness)
  list(APPEND tests AcknowledgementsTest.*)
  foreach(safeguard test IN ZIP_LISTS safeguards tests)
    add_test(NAME disk_without_${safeguard} COMMAND disk_test --gtest_filter=${test})
    set_tests_properties(disk_without_${safeguard} PROPERTIES LABELS sabotage WILL_FAIL ON
                         ENVIRONMENT POOLKV_WITHOUT=${safeguard})
  endforeach()
endif()
