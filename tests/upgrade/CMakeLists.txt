grove_test(upgrade grove_collector grove_deploy grove_upgrade)
target_compile_definitions(upgrade_test PRIVATE SAMPLES="${CMAKE_CURRENT_SOURCE_DIR}")
