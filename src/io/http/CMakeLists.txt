find_package(absl REQUIRED)
pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
pkg_check_modules(HTTP_ISAL REQUIRED IMPORTED_TARGET libisal)
grove_module(http grove_base grove_campus grove_deploy grove_net PkgConfig::HTTPLIB PkgConfig::HTTP_ISAL absl::strings
             fmt::fmt)
