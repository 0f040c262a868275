#pragma once

#include <deque>
#include <filesystem>
#include <optional>

#include "store/levels.h"

namespace grove {

namespace store {
struct Manifest;
}

// What a replica's data takes, and what it may still take.
struct DiskUse {
  std::uint64_t used_bytes = 0;
  std::uint64_t free_bytes = 0;
  // The parts of used_bytes that are kept as long as minutes and as hours.
  std::uint64_t minute_bytes = 0;
  std::uint64_t hour_bytes = 0;
};

// Without a manifest, nothing counts as minutes or hours.
DiskUse measure_disk(const std::filesystem::path& data_dir);
DiskUse measure_disk(const std::filesystem::path& data_dir, const store::Manifest& manifest);

struct DiskOutlook : DiskUse {
  Micros measured_for = 0;
  std::optional<double> growth_bytes_per_s;  // Nothing until it has been measured.
  std::optional<Micros> full_in;             // Nothing unless that is within a century.
  bool levels_off = false;  // Retention ends the rounds' growth in time, so full_in is the summaries' doing.
};

// Tells from the growth of the last hour when the disk will be full.
class DiskGauge {
 public:
  static constexpr Micros span = 3600 * second;
  static constexpr Micros min_span = 3 * second;

  // A measurement looks at every file, so they grow rarer: from each second to each minute.
  bool is_due(Micros now) const;
  DiskOutlook add(Micros now, const DiskUse& use, const store::Retention& retention);

 private:
  struct Sample {
    Micros time = 0;
    DiskUse use;
  };

  std::deque<Sample> samples_;
};

}  // namespace grove
