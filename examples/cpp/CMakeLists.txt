# A project of its own, which uses an installed poolkv:
#
#   cmake --install build --prefix /tmp/prefix
#   cmake -S examples/cpp -B /tmp/example -DCMAKE_PREFIX_PATH=/tmp/prefix
#   cmake --build /tmp/example
#   /tmp/example/quickstart /tmp/demo/o0.sock /tmp/demo/o1.sock
cmake_minimum_required(VERSION 3.25)
project(quickstart LANGUAGES CXX)

find_package(poolkv 0.2 REQUIRED)

add_executable(quickstart quickstart.cc)
target_link_libraries(quickstart PRIVATE poolkv::client)
