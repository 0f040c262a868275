find_package(absl REQUIRED)
pkg_check_modules(SPARKPLUG_LIBRARIES REQUIRED IMPORTED_TARGET libisal)
grove_module(sparkplug grove_readings absl::strings PkgConfig::SPARKPLUG_LIBRARIES)
