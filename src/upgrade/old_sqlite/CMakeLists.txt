find_package(SQLite3 REQUIRED)
pkg_check_modules(OLD_SQLITE_ISAL REQUIRED IMPORTED_TARGET libisal)
grove_module(old_sqlite grove_base SQLite::SQLite3 PkgConfig::OLD_SQLITE_ISAL)
