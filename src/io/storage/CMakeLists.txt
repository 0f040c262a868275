pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
find_package(spdlog REQUIRED)
grove_module(storage grove_base spdlog::spdlog PkgConfig::ISAL Threads::Threads)
