pkg_check_modules(MNL REQUIRED IMPORTED_TARGET GLOBAL libmnl)
grove_module(cluster grove_provision PkgConfig::MNL)
