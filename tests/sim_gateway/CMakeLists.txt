grove_module(sim_gateway grove_sim grove_gateway grove_model_broker)
link_libraries(grove_sim_gateway)

add_executable(grove-sim-gateway main.cpp)
add_test(NAME sim_gateway COMMAND grove-sim-gateway 1 1000)

# Each of these has shown a bug. A change of a message gives a seed another story, so the bugs have unit tests too.
foreach(seed 1906 500661 615299 721951 727689 728832 738799 822304 1002603 1008822 1035773 1055094 1062811 1072730 1074281 1074400 2004106)
  add_test(NAME sim_gateway_seed_${seed} COMMAND grove-sim-gateway ${seed})
endforeach()

set(surplus "a sensor counts twice|a result has a reading too many|a wrong value is held")

plant_bug(binding_lease_lapses protocol/collector/grace.cpp
          "if (!lease.binding && now" "if (now"
          "a binding lease lapses")
plant_bug(supplement_doubled protocol/ledger/leases.cpp
          "supplement.first != lease->supplements" "false"
          "a sensor counts twice")
plant_bug(filled_cells_forgotten gateway/spool/spool.cpp
          "lease.fill(reading);  //" "//"
          ${surplus})
plant_bug(inherited_cells_forgotten gateway/admission/admission_leases.cpp
          "spool.add_cells(lease, page.number, page.cells);" "static_cast<void>(page);"
          ${surplus})
plant_bug(row_sent_before_sync gateway/admission/round_feed.cpp
          "passed_below = durable.progress.passed_below" "passed_below = lease.progress().passed_below"
          "the collector has had more from this spool")

# One owner.
plant_bug(retired_gateway_serves gateway/admission/ownership.cpp
          "if (!is_confirmed) return Finding::unconfirmed;" "if (!is_confirmed) return Finding::complete;"
          "a reading is in no result")
plant_bug(redelivery_counted clients/devices/mqtt/receipts.cpp
          "may_be_resent_.insert(receipt.digest);" "replay_keys_.clear(), log_.clear(), confirmed_end_ = end_;"
          "a reading without a time counts twice")

# Restores and edits.
plant_bug(restored_lease_not_replaced gateway/host/uplink.cpp
          "if (starts_over)" "if (false)"
          "a reading is in no result")
plant_bug(former_leases_not_named gateway/admission/admission_restores.cpp
          "claim.pedigree = terms.lineage.pedigree;" ""
          "no progress")
plant_bug(moved_sensor_starts_afresh protocol/ledger/leases.cpp
          "start_after_former_ids(request, continued, context);" ""
          "a new id gets its former id's rounds")

# Held values.
plant_bug(repeat_keeps_its_round gateway/spool/spooled_holds.cpp
          "if (owner_ == nullptr) return;" "return;"
          "a wrong value is held")
plant_bug(will_ignored gateway/mqtt/wills.cpp
          "end_holds_under(will.silenced_by(topic), batch);" ""
          "a wrong value is held")

# Sparkplug.
plant_bug(read_by_any_birth clients/devices/sparkplug/host.cpp
          "if (entry.second.epoch != node.second.epoch)" "if (entry.second.birth.empty())"
          ${surplus})

# Late readings.
plant_bug(late_reading_travels_twice gateway/spool/spooled_lease.cpp
          "rows_.drop_late(matches);" ""
          ${surplus})
plant_bug(seal_passes_late_reading gateway/admission/round_feed.cpp
          "std::min(progress.sealed_below, lease.rows().oldest_late_round())" "progress.sealed_below"
          "a final round changes|[^ ]+ sees a protocol error: a wave reaches a sealed round")
