find_package(roaring REQUIRED)
grove_module(gateway_spool grove_readings grove_source roaring::roaring)
