grove_module(sim_gateway grove_sim grove_contract grove_gateway_mqtt grove_model_broker grove_tabular)
target_sources(grove_sim_gateway PRIVATE ${PROJECT_SOURCE_DIR}/src/results/timeline.cpp
                                         ${PROJECT_SOURCE_DIR}/src/results/series_index.cpp
                                         ${PROJECT_SOURCE_DIR}/src/results/sensor_labels.cpp
                                         ${PROJECT_SOURCE_DIR}/src/results/tag_column.cpp)
link_libraries(grove_sim_gateway)

add_executable(grove-sim-gateway main.cpp)
add_test(NAME sim_gateway COMMAND grove-sim-gateway 1 1000)
add_test(NAME sim_gateway_plain COMMAND grove-sim-gateway 1000000001 1000)
add_test(NAME sim_gateway_restores COMMAND grove-sim-gateway 2000000001 1000)

set(surplus "a result is not made of|two readings of one cell")
set(loss "an acknowledged reading is")

# The spool and its journal.
plant_bug(success_before_commit gateway/host/errand.cpp
          "admission.spool.writes_ended() < *writes_needed_" "false"
          ${loss})
plant_bug(filled_cells_forgotten gateway/spool/spool_log.cpp
          "lease.filled_.fill_all({first + from, first + to}, slice.strip.position);" ""
          ${surplus})
plant_bug(shared_strip_forgotten gateway/spool/spool_log.cpp
          "lease.filled_.fill(reading.rounds.first, reading.position);" "static_cast<void>(reading);"
          ${surplus})
plant_bug(row_sent_before_commit gateway/admission/round_feed.cpp
          "passed_below = durable.progress.passed_below" "passed_below = lease.progress().passed_below"
          "this spool is older")
plant_bug(supplement_doubled protocol/ledger/leases.cpp
          "supplement.first != lease->supplements" "false"
          ${surplus})
plant_bug(seal_passes_late_reading gateway/admission/round_feed.cpp
          "std::min(step_.sealed_below, lease.rows().oldest_late_round())" "step_.sealed_below"
          "${loss}|a complete row changes|.* >= given_.sealed|.* a wave reaches a sealed round")

# Seats.
plant_bug(taker_is_offered_at_once protocol/ledger/seat_book.cpp
          "if (holding.key.journal != key.journal) return false;" "if (holding.key.journal != key.journal && holding.id == sensor) return false;"
          "${surplus}|a sensor is not expected")
plant_bug(seat_ends_before_its_readings gateway/admission/seat_keeper.cpp
          "std::max(earliest, holds_.taken_end(" "std::max(earliest, holds_.open_from("
          "${surplus}|${loss}")
plant_bug(offer_is_not_awaited protocol/ledger/seat_changes.cpp
          "waits_.set(offer.order, offer.seats, 0, context.view.campus);" ""
          "a complete row|${loss}")
plant_bug(old_seat_is_not_expected protocol/ledger/ledger.cpp
          "seats_.follow_edit(command.prepared->edited, seat_context(unix_time));" ""
          "${surplus}|${loss}")
plant_bug(late_reading_keeps_new_scale gateway/admission/admission_edits.cpp
          "reading.offer.value = values[former - ids.begin()];" ""
          ${surplus})

# Restores.
change_line(relay_ignores_history protocol/mesh/mesh.cpp "return is_of_earlier_history ||" "return")
plant_bug(no_reset_after_restore protocol/collector/inheritance.cpp
          "ledger.roll_call().history() != history_of(term)" "false"
          "${loss}|${surplus}|[^ ]+ sees a protocol error: a wave reaches a sealed round|no progress"
          relay_ignores_history)
plant_bug(delivered_lease_not_replayed gateway/admission/seat_keeper.cpp
          "(history_ && terms.delivered_in != history_)" "false"
          "${loss}|a journal that drops nothing reports a loss")
plant_bug(delivered_rows_not_replayed gateway/admission/seat_keeper.cpp
          "std::min(logged.row, progress.answered.row)" "progress.answered.row"
          ${loss})

# Brokers and held values.
plant_bug(redelivery_counted clients/devices/mqtt/receipts.cpp
          "may_be_resent_.insert(receipt.digest);" "replay_keys_.clear(), log_.clear(), confirmed_end_ = end_;"
          "a reading without a time counts twice")
plant_bug(will_ignored gateway/mqtt/wills.cpp
          "end_holds_under(will.silenced_by(topic), batch);" ""
          ${surplus})
plant_bug(hold_ends_at_an_edit gateway/admission/seat_keeper.cpp
          "if (campus.sensors[id].hold == 0 ||" "if (true ||"
          "a held value is not repeated")
plant_bug(read_by_any_birth clients/devices/sparkplug/host.cpp
          "if (entry.second.epoch != node.second.epoch)" "if (entry.second.birth.empty())"
          ${surplus})
