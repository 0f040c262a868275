find_package(absl REQUIRED)
grove_module(tabular grove_campus absl::strings absl::time)
