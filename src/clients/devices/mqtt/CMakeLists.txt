find_package(absl REQUIRED)
pkg_check_modules(MQTT_LIBRARIES REQUIRED IMPORTED_TARGET libisal)
grove_module(mqtt grove_base absl::flat_hash_map PkgConfig::MQTT_LIBRARIES)
