grove_module(sim_locality grove_sim)
link_libraries(grove_sim_locality)

add_executable(grove-sim-locality main.cpp)
add_test(NAME sim_locality COMMAND grove-sim-locality 144 857)
add_test(NAME sim_locality_first_seeds COMMAND grove-sim-locality 1 143)
add_test(NAME sim_locality_elections COMMAND grove-sim-locality 1000000000 500)

plant_bug(resend_before_drain protocol/collector/barrier.cpp
          "return has_lost_all(parent) ?" "return true ? true : true ?"
          "one failure makes the log refuse a partial")
plant_bug(fence_before_recall protocol/collector/barrier.cpp
          "if (found == places_.end()) return true" "if (true) return true"
          "one failure makes the log refuse a partial")
plant_bug(doubt_taken_for_saved protocol/relay/forwarder.cpp
          "if (missing.empty())" "if (true)"
          "a saved reading is not committed")

change_line(local_surveys protocol/collector/epochs.cpp "> most_nodes_surveyed_whole" "> 0")
add_variant(locality_with_local_surveys local_surveys)
add_test(NAME sim_locality_with_local_surveys COMMAND sim_locality_with_local_surveys 1 143)
