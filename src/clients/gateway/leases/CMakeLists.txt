pkg_check_modules(LEASES_LIBRARIES REQUIRED IMPORTED_TARGET libisal)
grove_module(gateway_leases grove_gateway_payloads grove_gateway_spool grove_results grove_source
             PkgConfig::LEASES_LIBRARIES)
