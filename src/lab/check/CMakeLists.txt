# The checker links no product module but base, so it shares no arithmetic with what it checks.
find_package(nlohmann_json REQUIRED)
grove_module(check grove_base fmt::fmt nlohmann_json::nlohmann_json)
