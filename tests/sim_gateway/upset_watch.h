#pragma once

#include "sim/replica_node.h"
#include "sim_gateway/diary.h"

namespace grove::sim {

// Enters each sensor's upsets in the diary, from the log and from what the operator does.
class UpsetWatch {
 public:
  UpsetWatch(Stage& stage, Diary& diary) : stage_(stage), diary_(diary) { look(); }

  // All sensors are upset until then, in the rounds that are not final now.
  void upset_all(Micros until, bool is_restore = false);
  // Ends those that were to last for ever.
  void end_all(Micros until);
  void stop() { is_stopped_ = true; }
  // Every sensor in service has a binding lease, as of the last look.
  bool are_all_bound() const { return are_all_bound_; }

 private:
  struct Tenancy {
    SensorId id = 0;
    std::uint32_t fresh_starts = 0;
    bool is_bound = false;

    bool operator==(const Tenancy&) const = default;
  };

  void look();

  Stage& stage_;
  Diary& diary_;
  std::map<std::string_view, Tenancy> tenancies_;
  Round final_below_ = 0;  // At the last look.
  bool are_all_bound_ = false;
  bool is_stopped_ = false;
};

}  // namespace grove::sim
