pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
grove_module(storage grove_base PkgConfig::ISAL Threads::Threads)
