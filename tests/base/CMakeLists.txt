poolkv_test(base_test SOURCES checksum_test.cc codec_test.cc LIBRARIES poolkv_protocol)
