find_package(spdlog REQUIRED)
find_package(SQLite3 REQUIRED)
pkg_check_modules(RESULTS_ISAL REQUIRED IMPORTED_TARGET libisal)
grove_module(results grove_campus grove_net grove_storage grove_store grove_tabular grove_collector fmt::fmt SQLite::SQLite3
             spdlog::spdlog PkgConfig::RESULTS_ISAL)
