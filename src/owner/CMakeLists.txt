add_subdirectory(space)
add_subdirectory(core)
add_subdirectory(workers)
add_subdirectory(daemon)
