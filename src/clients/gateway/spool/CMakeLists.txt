find_package(absl REQUIRED)
find_package(roaring REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(SPOOL_LIBRARIES REQUIRED IMPORTED_TARGET libisal)
grove_module(gateway_spool grove_deploy grove_ledger grove_readings grove_results grove_source grove_storage
             grove_tabular absl::flat_hash_map roaring::roaring spdlog::spdlog PkgConfig::SPOOL_LIBRARIES)
