find_package(absl REQUIRED)
pkg_check_modules(HOURS_RE2 REQUIRED IMPORTED_TARGET GLOBAL re2)
grove_module(hours grove_moments absl::strings absl::time PkgConfig::HOURS_RE2)
