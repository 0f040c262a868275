find_package(spdlog REQUIRED)
pkg_check_modules(GATEWAY_LIBRARIES REQUIRED IMPORTED_TARGET libisal)
grove_module(gateway grove_campus grove_client grove_deploy grove_http grove_mqtt grove_net grove_tabular spdlog::spdlog
             PkgConfig::GATEWAY_LIBRARIES)
