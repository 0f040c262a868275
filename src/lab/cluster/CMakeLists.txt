pkg_check_modules(MNL REQUIRED IMPORTED_TARGET GLOBAL libmnl)
grove_module(cluster grove_process grove_provision PkgConfig::MNL)
