find_package(absl REQUIRED)
grove_module(bundle grove_deploy grove_process grove_storage absl::strings)
