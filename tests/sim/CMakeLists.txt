grove_module(sim grove_source grove_relay grove_collector grove_consensus grove_generate Threads::Threads)
target_include_directories(grove_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_executable(grove-sim main.cpp)
target_link_libraries(grove-sim PRIVATE grove_sim)
add_test(NAME sim COMMAND grove-sim 1 3000)
add_test(NAME sim_bands COMMAND grove-sim 1000000000 200)
add_test(NAME sim_among_slow_parts COMMAND grove-sim 9000000000 200)

# Builds this folder's simulator with the changed files that the remaining arguments name.
function(add_variant name)
  list(TRANSFORM ARGN REPLACE ".+" "${CMAKE_CURRENT_BINARY_DIR}/\\0.cpp")
  add_executable(sim_${name} main.cpp ${ARGN})
  set_target_properties(sim_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests
                                               EXPORT_COMPILE_COMMANDS OFF)
  target_compile_options(sim_${name} PRIVATE -w)
  target_link_libraries(sim_${name} PRIVATE grove_sim)
endfunction()

# Expects the simulator to report the named violation once one line is changed, beside any further changes.
function(plant_bug name file right wrong violation)
  change_line(${name} ${file} "${right}" "${wrong}")
  add_variant(${name} ${name} ${ARGN})
  # Without a command in between, ctest would not read the output of a failed assertion.
  add_test(NAME sim_catches_${name} COMMAND ${CMAKE_COMMAND} -E env $<TARGET_FILE:sim_${name}> 1 3000)
  set_tests_properties(sim_catches_${name} PROPERTIES PASS_REGULAR_EXPRESSION "failed: (${violation})")
endfunction()

# The barrier keeps repeated and stale readings from the ledger, whose own checks must hold without it.
change_line(no_barrier protocol/collector/barrier.cpp "if (found == places_.end()) return true" "if (true) return true"
            "return has_lost_all(parent) ?" "return true ? true : true ?")
add_variant(without_barrier no_barrier)
add_test(NAME sim_without_barrier COMMAND sim_without_barrier 1 1000)

# As in a large campus.
change_line(local_surveys protocol/collector/epochs.cpp "> most_nodes_surveyed_whole" "> 0")
add_variant(with_local_surveys local_surveys)
add_test(NAME sim_with_local_surveys COMMAND sim_with_local_surveys 1 1500)

# As on full links, where most partials lack the names of single skips.
change_line(few_names protocol/relay/skip_namer.cpp "!wants_single_skips(now)" "now % 4 != 0")
add_variant(with_few_names few_names)
add_test(NAME sim_with_few_names COMMAND sim_with_few_names 1 500)

plant_bug(unnamed_skip_counted protocol/relay/skip_namer.cpp
          "if (!wants_single_skips(now) || !partial.names_all) partial.drop_skips()"
          "partial.records[0] += partial.skips.size() == 1 && partial.skips[0].first == 0 && partial.cover->series.size() == 1, partial.drop_skips()"
          "a result is not made of the saved readings")
plant_bug(skip_taken_for_zero protocol/rows/row_extremes.cpp
          "return {lowest," "return {std::ranges::count(cells, absent_cell) > 0 ? 0U : lowest,"
          "a result is not made of the saved readings")
plant_bug(no_disjointness_check protocol/ledger/frontiers.cpp
          "if (std::ranges::any_of(resolution.tracks, conflicts)) return" "if (false) return"
          "a sensor counts twice" no_barrier)
plant_bug(verdict_before_commit protocol/collector/leader.cpp
          "arrivals_.push_back({std::move(partial), origin});"
          "feedback_.answer(origin), arrivals_.push_back({std::move(partial), {link, ~std::uint64_t{0}}});"
          "a saved reading is not committed")
plant_bug(no_fence protocol/ledger/frontiers.cpp
          "if (fenced) return" "if (false) return"
          "a result is not made of the saved readings|two readings are saved for one cell" no_barrier)
plant_bug(no_restart_rule protocol/consensus/restart_rule.cpp
          "floor_ = findings.best_log" "floor_ = {}"
          "replicas disagree on a committed entry|a replica answers before it has caught up")
plant_bug(early_finality protocol/ledger/frontiers.cpp
          "lowest == no_round ? taken_end_ : lowest" "taken_end_"
          "a round is final before an expected sensor has spoken")
plant_bug(unsealed_round_sent protocol/source/supplement_queue.cpp
          "if (seal.trails && seal.below >= last_plain_seal_)" "if (true)"
          "no progress|a supplement is refused")
plant_bug(far_reading_forgotten protocol/ledger/strays.cpp
          "add_within(taken_[sensor], rounds_, rounds);" ""
          "a sensor counts twice|two readings are saved for one cell")
plant_bug(never_brought_back protocol/ledger/leases.cpp
          "if (!is_astray(sensor, context)) return" "return"
          "a sensor is locked out of the present")
