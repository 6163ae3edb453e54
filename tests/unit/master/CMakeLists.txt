poolkv_test(master_test
  SOURCES absences_test.cc drain_line_test.cc fleet_state_test.cc frontend_test.cc grants_test.cc record_table_test.cc shard_map_test.cc
          shard_state_test.cc unapplied_test.cc
  LIBRARIES poolkv_master_core)
