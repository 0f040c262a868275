find_package(absl REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(PAYLOAD_LIBRARIES REQUIRED IMPORTED_TARGET simdjson)
grove_module(gateway_payloads grove_deploy grove_mqtt grove_readings grove_tabular absl::flat_hash_map
             PkgConfig::PAYLOAD_LIBRARIES spdlog::spdlog)
