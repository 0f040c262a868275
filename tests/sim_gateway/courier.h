#pragma once

#include "gateway/host/former_journal.h"
#include "sim_gateway/host_links.h"

namespace grove::sim {

// The thread that delivers a journal which its host has put aside, wired as in gateway/process/couriers.cpp.
class Courier {
 public:
  // Keeps the references. Requires can_deliver().
  Courier(GatewayMachine& machine, SpoolDisk::FormerCopy& former, std::shared_ptr<const Campus> campus);

  static bool can_deliver(SpoolDisk::FormerCopy& former);

  // False once the log has all that it takes.
  bool poll(const std::shared_ptr<const Campus>& campus);
  // Whether its process waits for it before it exits.
  bool is_busy() const { return gateway::is_making_way(host_, machine_.now().steady); }
  HostLinks& links() { return links_; }

 private:
  gateway::Surroundings surroundings();

  GatewayMachine& machine_;
  SpoolDisk::FormerCopy& former_;
  const journal::Copy copy_{former_.disk};
  gateway::FormerJournal journal_{copy_};
  std::shared_ptr<const Campus> followed_;
  HostLinks links_{machine_, host_};
  gateway::Host host_;
};

}  // namespace grove::sim
