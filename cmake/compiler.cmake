set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

# Most of a file's time goes into its headers, so several files are compiled as one. Names in
# anonymous namespaces must therefore differ within a target. `make work` turns this off.
option(CMAKE_UNITY_BUILD "Compile a target's files in batches" ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 12 CACHE STRING "Files in a batch; 0 means all of a target")

# The client is loaded into other people's processes, so nothing is exported unless it asks to be.
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer)

if(POOLKV_SANITIZE)
  add_compile_options(-fsanitize=${POOLKV_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${POOLKV_SANITIZE})
endif()

if(POOLKV_SABOTAGE)
  add_compile_definitions(POOLKV_SABOTAGE)
endif()
