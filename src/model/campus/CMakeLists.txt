find_package(nlohmann_json REQUIRED)
grove_module(campus grove_base nlohmann_json::nlohmann_json)
