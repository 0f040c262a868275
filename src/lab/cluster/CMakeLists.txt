pkg_check_modules(MNL REQUIRED IMPORTED_TARGET GLOBAL libmnl)
grove_module(cluster grove_api grove_deploy grove_keys grove_relay grove_storage PkgConfig::MNL)
