poolkv_test(transfer_test SOURCES pull_test.cc test_owner.cc LIBRARIES poolkv_transfer)
