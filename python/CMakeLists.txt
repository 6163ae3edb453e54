# The native half of the Python package. `pip install .` builds it, from the top folder.
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(nanobind CONFIG REQUIRED)

nanobind_add_module(_core NOMINSIZE NB_SUPPRESS_WARNINGS
  binding/arguments.cc binding/borrowing.cc binding/calls.cc binding/client.cc binding/dlpack.cc
  binding/errors.cc binding/memory.cc binding/module.cc binding/queue.cc binding/slot.cc
  binding/stream.cc binding/waiting.cc)
target_include_directories(_core PRIVATE . ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(_core PRIVATE poolkv_client_static)
target_link_options(_core PRIVATE LINKER:--exclude-libs,ALL)

install(TARGETS _core LIBRARY DESTINATION poolkv COMPONENT python)
