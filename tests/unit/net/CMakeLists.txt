poolkv_test(net_test SOURCES credentials_test.cc event_loop_test.cc followed_name_test.cc frame_test.cc links_test.cc LIBRARIES poolkv_net)
