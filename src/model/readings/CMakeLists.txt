find_package(absl REQUIRED)
grove_module(readings grove_campus absl::flat_hash_map absl::strings)
