poolkv_test(disk_test SOURCES file_drive_test.cc files_test.cc index_test.cc main.cc scratch_drive.cc
                              witness_files_test.cc
            LIBRARIES poolkv_owner_disk)
