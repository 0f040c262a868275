#pragma once

#include <memory>
#include <variant>
#include <vector>

#include "protocol/ledger/frontiers.h"
#include "protocol/ledger/leases.h"
#include "protocol/ledger/log_entry.h"

namespace grove {

// The replicated state: what each round holds, who is expected, and what is final. It is a pure function
// of the log. It holds no sums: those stay in the log's accepted partials, so open rounds cost no memory.
class Ledger {
 public:
  // For an AttachSource its Grant, and otherwise whether the command was taken.
  using Outcome = std::variant<bool, Grant>;

  Outcome apply(const Command& command, Micros unix_time);
  // Call after an entry's last command. Rounds become final only here.
  void finish_entry(bool opened_chapter, Micros unix_time);

  // Takes the partial if it fits. Requires a campus.
  Frontiers::Check offer(const Partial& partial);

  // Null until the first entry.
  const std::shared_ptr<const Campus>& campus() const { return campus_.campus; }
  RoundClock clock() const { return clock_; }
  Round final_below() const { return frontiers_.final_below(); }
  // The end of the last round that is final or holds anything.
  Round highest() const { return frontiers_.highest(); }
  // How far the foremost sensor is past the final rounds.
  Round lead() const { return frontiers_.lead(); }
  Round frontier(SensorId sensor) const { return frontiers_.frontier(sensor); }
  bool expected(SensorId sensor) const { return frontiers_.expected(sensor); }
  bool leased(SensorId sensor) const { return frontiers_.leased(sensor); }
  const Leases& leases() const { return leases_; }
  // The first round of a campus version that the ledger has seen.
  Round effective_round(std::uint32_t campus_version) const {
    return effective_rounds_.at(campus_version - 1);
  }
  // Both are empty from a change of campus until the next plan.
  const Plan& plan() const { return plan_.plan; }
  const LinkRates& link_rates() const { return plan_.link_rates; }

  void save(ByteWriter& out) const;
  void load(ByteReader& in);

 private:
  Leases::Context context(Micros unix_time);
  bool run(const Partial& partial, Micros unix_time);
  Grant run(const AttachSource& request, Micros unix_time);
  bool run(const Expire& command, Micros unix_time);
  bool run(const SetCampus& command, Micros unix_time);
  bool run(const SetPlan& command, Micros unix_time);

  SetCampus campus_;
  std::vector<Round> effective_rounds_;
  RoundClock clock_;
  Frontiers frontiers_;
  Leases leases_;
  SetPlan plan_;
};

}  // namespace grove
