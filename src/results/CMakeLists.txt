find_package(absl REQUIRED)
find_package(spdlog REQUIRED)
grove_module(results grove_campus grove_hours grove_net grove_storage grove_store grove_tabular grove_collector fmt::fmt
             spdlog::spdlog absl::hash absl::span)
