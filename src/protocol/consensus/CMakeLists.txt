# raft_core.cpp reads libraft's private fields and relies on who frees what, which any release may change.
# The package demands the version found here, and scripts/install-packages names it too.
pkg_check_modules(RAFT REQUIRED IMPORTED_TARGET raft=0.22.1)
grove_module(consensus grove_link PkgConfig::RAFT)
