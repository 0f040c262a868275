find_package(absl REQUIRED)
find_package(roaring REQUIRED)
grove_module(gateway_spool grove_readings grove_source absl::flat_hash_map roaring::roaring)
