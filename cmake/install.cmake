# `cmake --install build` installs the client for find_package(poolkv).
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/poolkv)
set(version_file ${PROJECT_BINARY_DIR}/poolkv-config-version.cmake)
write_basic_package_version_file(${version_file} COMPATIBILITY SameMajorVersion)

set_target_properties(poolkv_client PROPERTIES EXPORT_NAME client)
install(TARGETS poolkv_client EXPORT poolkv COMPONENT client INCLUDES DESTINATION include)
install(DIRECTORY include/poolkv DESTINATION include COMPONENT client)
install(FILES ${aegis_license} DESTINATION share/doc/poolkv RENAME LICENSE.libaegis COMPONENT client)
install(EXPORT poolkv NAMESPACE poolkv:: FILE poolkv-config.cmake DESTINATION ${package_folder}
        COMPONENT client)
install(FILES ${version_file} DESTINATION ${package_folder} COMPONENT client)
