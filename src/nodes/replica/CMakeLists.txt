find_package(spdlog REQUIRED)
grove_module(replica grove_api grove_collector grove_consensus grove_deploy grove_net grove_planner grove_process
             grove_results grove_storage spdlog::spdlog)

add_executable(grove-collector main.cpp)
target_compile_definitions(grove-collector PRIVATE GROVE_VERSION="${PROJECT_VERSION}")
target_link_libraries(grove-collector PRIVATE grove_replica)
# With glibc's allocator, readers either fight over one heap or each keep their own peak: see
# journal/scattered-rounds.md. A sanitizer brings its own.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  pkg_check_modules(TCMALLOC REQUIRED IMPORTED_TARGET GLOBAL libtcmalloc_minimal)
  target_link_libraries(grove-collector PRIVATE PkgConfig::TCMALLOC)
endif()
