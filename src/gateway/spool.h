#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "gateway/record_file.h"
#include "gateway/spool_state.h"
#include "grove/verdict.h"

namespace grove::gateway {

// The gateway's unanswered readings and its lease, in memory and on disk. Not thread-safe.
// Once a write has failed, every later one throws too: memory may then hold what the disk does not.
class Spool {
 public:
  using OnRetired = std::function<void(Round round, const std::string& sensor, Verdict verdict)>;

  // Resumes what the folder holds. If the sensors differ from last time, it takes a new token and keeps the
  // readings of unchanged sensors; `on_retired` hears of the others.
  Spool(const std::filesystem::path& folder, const std::vector<GatewaySensor>& sensors,
        const OnRetired& on_retired);

  const SpoolState& state() const { return state_; }

  // These are durable after the next sync().
  bool add(Round round, Slot sensor, std::uint64_t steps);  // False for a second reading in a round.
  void add_receipt(std::uint64_t receipt);
  void seal_below(Round round);
  void count_answer(Round round);  // Once for each of its readings. An answered round is dropped.
  void sync();

  // These are durable when they return.
  void note_granted(Calendar calendar);
  void renew_token();

 private:
  void adopt(const std::vector<GatewaySensor>& sensors, const OnRetired& on_retired);
  void drop_answered();
  void write(bool from_scratch);

  SpoolState state_;
  RecordFile file_;
  Bytes unsynced_;
  bool progressed_ = false;
  bool failed_ = false;
};

}  // namespace grove::gateway
