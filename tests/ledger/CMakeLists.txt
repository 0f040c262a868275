grove_test(ledger grove_collector grove_deploy rapidcheck)
target_compile_definitions(ledger_test PRIVATE LOGS_OF_FORMAT_3="${CMAKE_CURRENT_SOURCE_DIR}/format_3")
