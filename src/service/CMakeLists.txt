pkg_check_modules(toml REQUIRED IMPORTED_TARGET tomlplusplus)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)

add_library(poolkv_service STATIC
  config_file.cc credentials_watcher.cc daemon.cc flags.cc http_server.cc log_sink.cc metrics.cc
  monitor.cc units.cc watchdog.cc)
target_compile_definitions(poolkv_service PRIVATE POOLKV_VERSION="${PROJECT_VERSION}")
target_link_libraries(poolkv_service PUBLIC poolkv_net spdlog::spdlog
                                     PRIVATE CLI11::CLI11 PkgConfig::prometheus PkgConfig::toml)
