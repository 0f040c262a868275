pkg_check_modules(clp REQUIRED IMPORTED_TARGET clp)
grove_module(planner grove_base grove_campus)
target_link_libraries(grove_planner PRIVATE PkgConfig::clp)
