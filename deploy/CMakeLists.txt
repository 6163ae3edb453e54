# `make package` makes a Debian package of the programs, the C++ client and these files.
install(DIRECTORY systemd/ DESTINATION lib/systemd/system COMPONENT deploy PATTERN "*.conf" EXCLUDE)
foreach(ending reboot poweroff)
  install(FILES systemd/wait-for-poolkv.conf DESTINATION lib/systemd/system/${ending}.target.d
          COMPONENT deploy)
endforeach()
install(DIRECTORY grafana prometheus DESTINATION share/poolkv COMPONENT deploy
        PATTERN "*_test.yml" EXCLUDE)
install(DIRECTORY ../docs/ DESTINATION share/doc/poolkv COMPONENT deploy)
install(FILES ../LICENSE DESTINATION share/doc/poolkv COMPONENT deploy)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The poolkv authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "replicated shared-memory store for KV-cache blocks")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The master and owner daemons, the tool and the C++ client.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_DEPENDS passwd)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
  ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
set(CPACK_STRIP_FILES ON)
include(CPack)
