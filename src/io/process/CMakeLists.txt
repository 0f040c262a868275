find_package(spdlog REQUIRED)
grove_module(process grove_deploy grove_net grove_storage spdlog::spdlog)
