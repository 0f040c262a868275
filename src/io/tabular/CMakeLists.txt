find_package(absl REQUIRED)
grove_module(tabular grove_campus grove_readings absl::strings absl::time)
