find_package(spdlog REQUIRED)
grove_module(hosts grove_deploy grove_http grove_link grove_net grove_rosters spdlog::spdlog)
