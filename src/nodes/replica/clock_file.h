#pragma once

#include <filesystem>
#include <future>

#include "nodes/replica/sealing_clock.h"

namespace grove {

// Keeps a replica's SealingClock across restarts. An old, damaged or missing file is only weaker evidence,
// so no failure is an error, and nothing waits for the disk.
class ClockFile {
 public:
  explicit ClockFile(const std::filesystem::path& data_dir);

  std::optional<SealingClock::Memory> load() const;
  // Writes every few seconds, and after a leap.
  void keep(Micros unix_time, Micros now);

 private:
  std::filesystem::path file_;
  std::string boot_id_;
  Micros due_at_ = 0;
  Micros kept_offset_ = 0;
  std::future<bool> writing_;
};

}  // namespace grove
