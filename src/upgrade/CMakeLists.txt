find_package(spdlog REQUIRED)
grove_module(upgrade grove_format_8 grove_gateway grove_old_log grove_old_spool grove_process grove_results
             grove_storage grove_store spdlog::spdlog)

add_executable(grove-upgrade main.cpp)
target_compile_definitions(grove-upgrade PRIVATE GROVE_VERSION="${PROJECT_VERSION}")
target_link_libraries(grove-upgrade PRIVATE grove_upgrade)
