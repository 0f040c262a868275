find_package(absl REQUIRED)
find_package(OpenSSL 3 REQUIRED GLOBAL)
grove_module(keys grove_base grove_campus absl::strings OpenSSL::Crypto)
