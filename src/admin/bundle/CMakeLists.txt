find_package(absl REQUIRED)
pkg_check_modules(BUNDLE_JSON REQUIRED IMPORTED_TARGET simdjson)
grove_module(bundle grove_deploy grove_process grove_storage absl::strings PkgConfig::BUNDLE_JSON)
