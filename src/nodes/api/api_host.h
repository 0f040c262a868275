#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/clock_doubt.h"
#include "nodes/api/replica_times.h"

namespace grove {

struct Campus;
class Collector;
struct MembershipWish;

// What the API needs from the replica process. Calls come from the API's threads, several at once.
class ApiHost {
 public:
  virtual ~ApiHost() = default;

  // True once this replica has applied everything that was committed when the call began.
  virtual bool read_barrier(Micros timeout) = 0;
  // Runs `work` on the event loop and then polls the machines. It may be dropped once the loop has stopped.
  virtual void post(std::function<void(Collector&, const ReplicaStatus&)> work) = 0;
  // Lets a replica that has no log begin one, ahead of any work that is posted later.
  virtual void found_log() {}
  // The campus of its bundle, which a restore does not take back.
  virtual const Campus* installed_campus() const { return nullptr; }
  // Only for work that runs on the event loop.
  virtual ClockDoubt clock_doubt() { return {}; }
  virtual std::string backup_trouble() { return {}; }
  virtual ReplicaTimes times() { return {}; }
  // False if the replica is not waiting for its peers.
  virtual bool override_wait() { return false; }
  // As for Consensus.
  virtual bool ask_for(const MembershipWish& /*wish*/) { return false; }
  virtual bool pass_lead_to(std::uint32_t /*heir*/) { return false; }
  // The longest turn of the event loop in each of the last seconds, the present one first.
  virtual std::vector<Micros> longest_turns() const { return {}; }
};

}  // namespace grove
