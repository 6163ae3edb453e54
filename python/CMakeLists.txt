# The native half of the Python package. `pip install .` builds it, from the top folder.
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module
                                             ${SKBUILD_SABI_COMPONENT})
find_package(nanobind CONFIG REQUIRED)

nanobind_add_module(_core STABLE_ABI NOMINSIZE NB_SUPPRESS_WARNINGS
  binding/arguments.cc binding/borrowing.cc binding/calls.cc binding/client.cc binding/dlpack.cc
  binding/errors.cc binding/keyed_sums.cc binding/memory.cc binding/memoryviews.cc binding/module.cc
  binding/queue.cc binding/slot.cc binding/stream.cc binding/waiting.cc binding/guarded_view.cc
  binding/copies.cc binding/recycling.cc binding/spare_buffers.cc)
target_include_directories(_core PRIVATE . ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(_core PRIVATE POOLKV_VERSION="${PROJECT_VERSION}")
target_link_libraries(_core PRIVATE poolkv_client_static)
target_link_options(_core PRIVATE LINKER:--exclude-libs,ALL)

install(TARGETS _core LIBRARY DESTINATION poolkv COMPONENT python)

# The programs are built here, or `make wheel` gives those of a full build.
if(NOT POOLKV_CLIENT_ONLY)
  add_dependencies(_core ${programs})
  set(POOLKV_WHEEL_PROGRAMS ${CMAKE_BINARY_DIR}/bin)
endif()
if(POOLKV_WHEEL_PROGRAMS)
  foreach(program IN LISTS programs)
    install(CODE "execute_process(COMMAND_ERROR_IS_FATAL ANY COMMAND install -D --strip
              ${POOLKV_WHEEL_PROGRAMS}/${program} \${CMAKE_INSTALL_PREFIX}/poolkv/bin/${program})"
            COMPONENT python)
    install(PROGRAMS launcher.py DESTINATION ${SKBUILD_SCRIPTS_DIR} RENAME ${program}
            COMPONENT python)
  endforeach()
endif()
install(FILES ${aegis_license} DESTINATION ${SKBUILD_METADATA_DIR}/licenses/bundled RENAME libaegis
        COMPONENT python)
if(POOLKV_WHEEL_LICENSES)
  install(DIRECTORY ${POOLKV_WHEEL_LICENSES}/ DESTINATION ${SKBUILD_METADATA_DIR}/licenses/bundled
          COMPONENT python)
endif()
