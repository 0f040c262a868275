find_package(absl REQUIRED)
find_package(Boost 1.74 REQUIRED CONFIG)
find_package(spdlog REQUIRED)
pkg_check_modules(HTTP_ISAL REQUIRED IMPORTED_TARGET libisal)
grove_module(http grove_base grove_campus grove_deploy grove_net Boost::headers PkgConfig::HTTP_ISAL absl::strings
             fmt::fmt spdlog::spdlog)
