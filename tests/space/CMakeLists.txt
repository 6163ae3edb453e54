poolkv_test(space_test SOURCES space_test.cc LIBRARIES poolkv_owner_space)
