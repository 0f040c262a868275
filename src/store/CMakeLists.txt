find_package(absl REQUIRED)
pkg_check_modules(STORE_ISAL REQUIRED IMPORTED_TARGET libisal)
grove_module(store grove_campus grove_moments grove_storage absl::flat_hash_map absl::function_ref fmt::fmt PkgConfig::STORE_ISAL)
