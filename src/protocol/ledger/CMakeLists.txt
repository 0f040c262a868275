find_package(absl REQUIRED)
grove_module(ledger grove_campus grove_seats absl::flat_hash_map)
