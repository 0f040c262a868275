find_package(absl REQUIRED)
grove_module(send grove_campus grove_client grove_deploy grove_tabular absl::flat_hash_map Threads::Threads)
