#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <mutex>
#include <string>

#include "clients/gateway/record_file.h"
#include "clients/gateway/spool_state.h"
#include "grove/verdict.h"

namespace grove::gateway {

// The gateway's unanswered readings and its lease, in memory and on disk.
// The caller's mutex guards every call but sync().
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
  void add_note(const InputNote& note);
  void seal_below(Round round);
  void count_answer(Round round);  // Once for each of its readings. An answered round is dropped.
  void note_granted(Calendar calendar);
  void renew_token();

  // Holds `guard` only to collect the changes, so that those made during one write share the next.
  // Once a write has failed, every later call throws too: memory may then hold what the disk does not.
  void sync(std::mutex& guard);

 private:
  void adopt(const std::vector<GatewaySensor>& sensors, const OnRetired& on_retired);
  void drop_answered();

  SpoolState state_;
  Bytes unsynced_;
  bool progressed_ = false;
  bool lease_changed_ = false;

  std::mutex file_mutex_;
  RecordFile file_;
  std::atomic<std::uint64_t> writes_begun_ = 0;
  bool failed_ = false;
};

}  // namespace grove::gateway
