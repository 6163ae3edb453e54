add_subdirectory(core)
if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/daemon/CMakeLists.txt)
  add_subdirectory(daemon)
endif()
