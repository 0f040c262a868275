grove_test(journal grove_sim_journal grove_journal_files grove_deploy)
target_compile_definitions(journal_test PRIVATE SAMPLES="${CMAKE_CURRENT_SOURCE_DIR}")
target_sources(journal_test PRIVATE ../fuzz/mutation.cpp)
