add_subdirectory(space)
add_subdirectory(core)
add_subdirectory(ipc)
add_subdirectory(daemon)
