grove_module(sim_journal grove_sim grove_journal grove_contract)
link_libraries(grove_sim_journal)

add_executable(grove-sim-journal main.cpp)
add_test(NAME sim_journal COMMAND grove-sim-journal 1 5000)

set(stall "intake does not resume|a site does not heal|rounds do not become final")
# Hosts that notice a loss stop, so it may show as a stall.
set(loss "an acknowledged reading is|two readings of one cell|a result is not made of|a complete row changes|${stall}")

plant_bug(commit_without_backup gateway/journal/primary.cpp
          "if (waits_for(host)) index" "if (false) index"
          "a record is committed before")
plant_bug(commit_before_own_sync gateway/journal/primary.cpp
          "index = copy_.synced_index();" "index = copy_.last().index;"
          "a record is committed before")
plant_bug(follower_does_not_sync gateway/journal/follower.cpp
          "copy_.sync();" ""
          "a record is committed before")
plant_bug(restart_trusts_its_copy gateway/journal/standing.cpp
          "has_never_served || is_furthest()" "true"
          ${loss})
plant_bug(keeper_takes_stale_request protocol/rosters/roster_keeper.cpp
          "else if (request.roster.revision == roster_.revision)" "else"
          ${loss})
plant_bug(absent_member_is_kept gateway/journal/roster_choice.cpp
          "if (awaits_member)" "if (spare == nullptr)"
          ${stall})
