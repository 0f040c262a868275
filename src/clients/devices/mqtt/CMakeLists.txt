pkg_check_modules(MQTT_LIBRARIES REQUIRED IMPORTED_TARGET libisal)
grove_module(mqtt grove_base PkgConfig::MQTT_LIBRARIES)
