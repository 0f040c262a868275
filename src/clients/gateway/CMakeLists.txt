find_package(absl REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(GATEWAY_LIBRARIES REQUIRED IMPORTED_TARGET libisal simdjson)
grove_module(gateway grove_campus grove_client grove_deploy grove_http grove_mqtt grove_net grove_tabular spdlog::spdlog
             absl::flat_hash_map PkgConfig::GATEWAY_LIBRARIES)
