grove_module(contract fmt::fmt)
target_include_directories(grove_contract PUBLIC ${PROJECT_SOURCE_DIR}/tests)
