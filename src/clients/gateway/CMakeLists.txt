find_package(absl REQUIRED)
find_package(roaring REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(GATEWAY_LIBRARIES REQUIRED IMPORTED_TARGET libisal libmodbus simdjson)
grove_module(gateway grove_api grove_campus grove_deploy grove_http grove_modbus grove_mqtt grove_results grove_source
             grove_sparkplug grove_storage grove_tabular absl::flat_hash_map
             roaring::roaring spdlog::spdlog PkgConfig::GATEWAY_LIBRARIES)
