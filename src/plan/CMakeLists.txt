pkg_check_modules(clp REQUIRED IMPORTED_TARGET clp)
grove_module(plan grove_base grove_campus)
target_link_libraries(grove_plan PRIVATE PkgConfig::clp)
