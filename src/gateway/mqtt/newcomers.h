#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "gateway/admission/admission.h"

namespace grove::gateway {

// The sensors that have moved here from another gateway, which may read the same broker and have counted
// messages that this session has yet to read. Only a timestamp would show such a copy.
//
// That gateway takes nothing for a sensor once it has let go of it, and ours is leased only after that. So a
// message is ours alone if it was queued after a mark that was set after the lease came.
class Newcomers {
 public:
  // `names` are those of the time when the gateway served that.
  void restore(Served served, const std::vector<std::string>& names);
  const std::set<std::string>& names() const { return names_; }

  // Call it before the table is used.
  void follow(const std::shared_ptr<const SensorTable>& table);
  // Those of that table, in increasing order.
  const std::vector<Slot>& slots() const { return slots_; }

  // Notes which have their leases. If any has, a mark must be set.
  bool find_leased(const Admission& admission);
  // All that was queued before that mark has been read. False if no sensor waited for that.
  bool pass_mark();

 private:
  std::set<std::string> names_;  // Also of those that have left again, and may return.
  std::optional<Served> served_;
  std::shared_ptr<const SensorTable> table_;
  std::vector<Slot> slots_;
  std::vector<Slot> leased_;
};

}  // namespace grove::gateway
