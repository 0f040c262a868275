#pragma once

#include <mutex>

#include "gateway/host/membership.h"
#include "gateway/journal/journal.h"
#include "protocol/wire/trouble.h"

namespace grove::gateway {

// What the journal's thread knows of the hosts' disks, for the threads that tell the operator.
class SlowHosts {
 public:
  void review(const journal::Journal& journal, const HostRecord& record, const std::string& own_address);

  std::optional<Trouble> trouble() const;
  TimeSpent syncs() const;

 private:
  mutable std::mutex mutex_;
  std::optional<Trouble> trouble_;
  TimeSpent syncs_;
};

}  // namespace grove::gateway
