grove_module(sim_gateway grove_sim grove_gateway)
link_libraries(grove_sim_gateway)

add_executable(grove-sim-gateway main.cpp)
add_test(NAME sim_gateway COMMAND grove-sim-gateway 1 1000)

plant_bug(binding_lease_lapses protocol/collector/grace.cpp
          "if (!lease.binding && now" "if (now"
          "a binding lease lapses")
plant_bug(supplement_doubled protocol/ledger/leases.cpp
          "supplement.first != lease->supplements" "false"
          "a sensor counts twice")
plant_bug(filled_cells_forgotten clients/gateway/spool/spool.cpp
          "lease.fill(reading);  //" "//"
          "a sensor counts twice")
plant_bug(inherited_cells_forgotten clients/gateway/leases/admission_leases.cpp
          "spool.add_cells(lease, page.number, page.cells);" "static_cast<void>(page);"
          "a sensor counts twice")
plant_bug(row_sent_before_sync clients/gateway/leases/round_feed.cpp
          "passed_below = durable.progress.passed_below" "passed_below = lease.progress().passed_below"
          "the collector has had more from this spool")
