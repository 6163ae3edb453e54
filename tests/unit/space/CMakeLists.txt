poolkv_test(space_test
  SOURCES placer_test.cc eviction_policy_test.cc quotas_test.cc space_test.cc
  LIBRARIES poolkv_owner_space poolkv_master_core)
