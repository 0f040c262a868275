grove_module(sim_locality grove_sim)
link_libraries(grove_sim_locality)

add_executable(grove-sim-locality main.cpp)
add_test(NAME sim_locality COMMAND grove-sim-locality 144 857)
add_test(NAME sim_locality_first_seeds COMMAND grove-sim-locality 1 142)
# This seed may fail one check, which tests/e2e/test_known_issues_targets.py expects of it.
add_test(NAME sim_locality_thin_tree COMMAND grove-sim-locality 143 1)
set_tests_properties(sim_locality_thin_tree PROPERTIES
                     PASS_REGULAR_EXPRESSION "failed: with no trouble a source waits;and 0 did not")

plant_bug(resend_before_drain protocol/collector/barrier.cpp
          "return has_lost_all(parent) ?" "return true ? true : true ?"
          "one failure restarts the campus")
plant_bug(fence_before_recall protocol/collector/barrier.cpp
          "if (found == places_.end()) return true" "if (true) return true"
          "one failure restarts the campus")
plant_bug(doubt_taken_for_saved protocol/relay/forwarder.cpp
          "if (missing.empty())" "if (true)"
          "a saved reading is not committed")
