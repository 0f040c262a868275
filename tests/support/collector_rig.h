#pragma once

#include "protocol/collector/collector.h"
#include "support/recording_transport.h"

namespace grove::testing {

// One relay, whose segments hold sensors 0 to 3 and 4 to 5. Readings are 0 to 100.
inline std::shared_ptr<const Campus> six_sensors() {
  return std::make_shared<const Campus>(parse_campus(R"({
    "name": "six", "grace_s": 10, "collector": "collector", "relays": ["r"],
    "metrics": [{"name": "t", "min": 0, "max": 100, "resolution": 1}],
    "links": [{"a": "r", "b": "collector", "mbps": 1000}],
    "segments": [
      {"name": "a", "relays": ["r"], "mbps": 10, "sensors": [{"name": "a", "metric": "t", "count": 4}]},
      {"name": "b", "relays": ["r"], "mbps": 10, "sensors": [{"name": "b", "metric": "t", "count": 2}]}]})"));
}

// A collector whose log commits only when the test says so.
class CollectorRig final : public ReplicatedLog, public CollectorHost {
 public:
  explicit CollectorRig(std::shared_ptr<const Campus> campus = six_sensors())
      : collector(std::move(campus), transport, *this, *this) {}

  void commit() {
    for (const Bytes& entry : std::exchange(proposed, {})) collector.apply(++last_index_, entry);
  }
  void commit_one() {
    collector.apply(++last_index_, proposed.at(0));
    proposed.erase(proposed.begin());
  }

  std::uint64_t leading_term() const override { return term; }
  bool has_room() const override { return true; }
  void propose(Bytes entry) override { proposed.push_back(std::move(entry)); }
  void on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& /*ledger*/) override {
    last_applied = applied;
    last_entry = entry;
  }
  void on_restored(LogIndex index, const Ledger& /*ledger*/) override { last_index_ = index; }
  void start_planning(PlanJob /*job*/) override {}
  Micros unix_time() override { return time; }
  void note(std::string_view /*text*/) override {}

  std::uint64_t term = 0;
  Micros time = 1'800'000'000 * second;
  std::vector<Bytes> proposed;
  AppliedEntry last_applied;
  LogEntry last_entry;
  RecordingTransport transport;
  Collector collector;

 private:
  LogIndex last_index_ = 0;
};

}  // namespace grove::testing
