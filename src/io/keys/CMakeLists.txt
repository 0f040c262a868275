find_package(OpenSSL 3 REQUIRED GLOBAL)
grove_module(keys grove_base OpenSSL::Crypto)
