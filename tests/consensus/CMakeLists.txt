grove_test(consensus grove_consensus SHARDS 8)

# Expects the tests that `filter` names to fail once one line of the consensus is changed.
function(plant_in_consensus name file right wrong filter)
  change_line(${name} protocol/consensus/${file} "${right}" "${wrong}")
  add_executable(consensus_${name} $<TARGET_OBJECTS:consensus_test> ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  set_target_properties(consensus_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests
                                                     EXPORT_COMPILE_COMMANDS OFF)
  target_compile_options(consensus_${name} PRIVATE -w)
  target_link_libraries(consensus_${name} PRIVATE GTest::gmock GTest::gtest_main grove_consensus)
  add_test(NAME consensus_catches_${name} COMMAND consensus_${name} --gtest_filter=${filter})
  # A report of its own would list the expected failures as real ones.
  set_tests_properties(consensus_catches_${name} PROPERTIES PASS_REGULAR_EXPRESSION "FAILED TEST"
                                                            ENVIRONMENT_MODIFICATION GTEST_OUTPUT=unset:)
endfunction()

plant_in_consensus(two_vouch_for_five restart_rule.cpp
                   "vouching >= peers_that_must_vouch(replica_count)" "vouching >= 2"
                   *TakeNoOldDiskOnTheWordOfTwo)
plant_in_consensus(lost_word_counts consensus_recovery.cpp
                   "first_fresh_probe_ = probe_number_ + 1;" ""
                   *CountNo*ThatWasLost*)
plant_in_consensus(old_disk_trusts_its_members consensus.cpp
                   "theirs > membership_" "(core_ && theirs > membership_)"
                   *OldDisk:*ADiskFromBeforeTheChange*)
plant_in_consensus(change_waits_for_nobody consensus_membership.cpp
                   "has_committed_membership() && awaited_by_change() == 0" "true"
                   FromThree.A*)
