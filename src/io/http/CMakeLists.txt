pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
grove_module(http grove_base grove_campus grove_deploy grove_net PkgConfig::HTTPLIB fmt::fmt)
