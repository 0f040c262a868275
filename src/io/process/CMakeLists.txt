find_package(spdlog REQUIRED)
grove_module(process grove_deploy grove_net spdlog::spdlog)
