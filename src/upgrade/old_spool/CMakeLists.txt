find_package(roaring REQUIRED)
grove_module(old_spool grove_old_log grove_old_sqlite grove_storage fmt::fmt roaring::roaring)
