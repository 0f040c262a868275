find_package(absl REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(UTF8PROC REQUIRED IMPORTED_TARGET GLOBAL libutf8proc)
grove_module(campus grove_base absl::strings absl::time nlohmann_json::nlohmann_json PkgConfig::UTF8PROC)
