#pragma once

#include <deque>
#include <filesystem>
#include <optional>

#include "base/units.h"

namespace grove {

// What a replica's data takes, and what it may still take.
struct DiskUse {
  std::uint64_t used_bytes = 0;
  std::uint64_t free_bytes = 0;
  std::uint64_t lasting_bytes = 0;  // The part of used_bytes that retention never frees.
};

DiskUse measure_disk(const std::filesystem::path& data_dir);

struct DiskOutlook : DiskUse {
  Micros measured_for = 0;
  std::optional<double> growth_bytes_per_s;  // Nothing until it has been measured.
  std::optional<Micros> full_in;             // Nothing unless that is within a century.
  bool levels_off = false;  // Retention will end the log's growth in time, so full_in is the archive's doing.

  // While no round becomes final, nothing that is written now will be freed.
  void expect_no_retention();
};

// Tells from the growth of the last hour when the disk will be full.
class DiskGauge {
 public:
  static constexpr Micros span = 3600 * second;
  static constexpr Micros min_span = 3 * second;

  // A measurement looks at every file, so they grow rarer: from each second to each minute.
  bool is_due(Micros now) const;
  // `retention` is 0 if results are kept for ever.
  DiskOutlook add(Micros now, const DiskUse& use, Micros retention);

 private:
  struct Sample {
    Micros time = 0;
    DiskUse use;
  };

  std::deque<Sample> samples_;
};

}  // namespace grove
