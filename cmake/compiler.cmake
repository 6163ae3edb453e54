set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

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
