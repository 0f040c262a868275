grove_test(journal grove_sim_journal grove_journal_files)
target_sources(journal_test PRIVATE ../fuzz/mutation.cpp)
