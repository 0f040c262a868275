pkg_check_modules(RAFT REQUIRED IMPORTED_TARGET raft>=0.22)
grove_module(consensus grove_base PkgConfig::RAFT)
