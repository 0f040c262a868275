find_package(OpenSSL 3 REQUIRED GLOBAL)
grove_module(net grove_base grove_keys OpenSSL::SSL Threads::Threads)
