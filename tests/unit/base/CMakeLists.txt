poolkv_test(base_test SOURCES checksum_test.cc codec_test.cc poll_budget_test.cc outbox_test.cc
  scheduling_test.cc tags_test.cc text_test.cc
  LIBRARIES poolkv_protocol absl::flat_hash_map)
