add_library(disk-shim MODULE disk_shim.cc)
target_link_libraries(disk-shim PRIVATE ${CMAKE_DL_LIBS})
set_target_properties(disk-shim PROPERTIES PREFIX "" CXX_VISIBILITY_PRESET default
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)

add_library(epoll-shim MODULE epoll_shim.cc)
set_target_properties(epoll-shim PROPERTIES PREFIX "" CXX_VISIBILITY_PRESET default
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
