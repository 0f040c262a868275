find_package(SQLite3 REQUIRED)
pkg_check_modules(RESULTS_ISAL REQUIRED IMPORTED_TARGET libisal)
grove_module(results grove_campus grove_net $<TARGET_NAME_IF_EXISTS:grove_collector> fmt::fmt SQLite::SQLite3
             PkgConfig::RESULTS_ISAL)
