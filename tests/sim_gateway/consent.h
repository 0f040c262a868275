#pragma once

#include "sim_gateway/gateway_machine.h"
#include "sim_gateway/reader.h"

namespace grove::sim {

// Tells the contract which successes the operator has given up: those that the command or the manual names,
// and no others. What a log has saved binds for as long as that log or a copy of its journal is left.
class Consent {
 public:
  // Keeps the references.
  Consent(Scene& scene, Reader& reader, std::deque<Gateway>& gateways);
  Consent(const Consent&) = delete;

  // Whether a machine has a copy, whether or not the person knows that.
  bool is_kept(JournalId journal) const;
  // Whether it has none, or the person takes all of its machines for lost.
  bool is_lost(JournalId journal) const;

  // Call these just before and just after the replicas get a backup.
  void before_restore();
  void after_restore();
  // For `grove retire --accept-loss`.
  void accept_loss();

 private:
  void follow(const Expire& command, const Ledger& ledger);

  Scene& scene_;
  Reader& reader_;
  std::deque<Gateway>& gateways_;
  std::set<JournalId> retired_;  // By the person, in any history.
  std::vector<contract::Rows> rows_before_restores_;
};

}  // namespace grove::sim
