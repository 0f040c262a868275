#include "results/disk_gauge.h"

#include "io/storage/disk_space.h"
#include "model/campus/limits.h"
#include "results/archive.h"

namespace grove {
namespace {

constexpr Micros samples_per_span = 60;
// The log is cut at checkpoints and in whole files, so it holds somewhat more than the retention.
constexpr double retention_excess = 1.25;

std::optional<Micros> time_to_fill(double bytes, double bytes_per_s) {
  if (bytes >= bytes_per_s * max_duration / second) return std::nullopt;
  return static_cast<Micros>(bytes / bytes_per_s * second);
}

}  // namespace

void DiskOutlook::expect_no_retention() {
  levels_off = false;
  full_in = time_to_fill(static_cast<double>(free_bytes), growth_bytes_per_s.value_or(0));
}

DiskUse measure_disk(const std::filesystem::path& data_dir) {
  DiskUse use{.free_bytes = storage::room_left(data_dir)};
  for (const auto& entry : std::filesystem::recursive_directory_iterator(
           data_dir, std::filesystem::directory_options::skip_permission_denied)) {
    std::error_code is_no_file;  // A folder, or a file that has just been dropped.
    const std::uintmax_t size = entry.file_size(is_no_file);
    // SQLite's journals swell when a replica starts and are then reused, which is no growth.
    if (is_no_file || entry.path().native().ends_with("-wal")) continue;
    use.used_bytes += size;
    if (entry.path().filename() == Archive::file_name) use.lasting_bytes = size;
  }
  return use;
}

bool DiskGauge::is_due(Micros now) const {
  return samples_.empty() ||
         now - samples_.back().time >= (samples_.back().time - samples_.front().time) / samples_per_span;
}

DiskOutlook DiskGauge::add(Micros now, const DiskUse& use, Micros retention) {
  samples_.push_back({now, use});
  while (samples_.size() > 1 && now - samples_[1].time >= span) samples_.pop_front();
  const Sample& oldest = samples_.front();
  DiskOutlook outlook{use, now - oldest.time};
  if (outlook.measured_for < min_span) return outlook;

  const auto growth_of = [&](std::uint64_t DiskUse::* bytes) {
    const auto gain = static_cast<double>(use.*bytes - std::min(use.*bytes, oldest.use.*bytes));
    return gain * second / static_cast<double>(outlook.measured_for);
  };
  const double lasting_per_s = growth_of(&DiskUse::lasting_bytes);
  const double log_per_s =
      outlook.growth_bytes_per_s.emplace(growth_of(&DiskUse::used_bytes)) - lasting_per_s;
  outlook.expect_no_retention();
  if (retention == 0) return outlook;
  const double kept_bytes =
      std::max(0.0, log_per_s) * retention_excess * static_cast<double>(retention) / second;
  const auto log_bytes = static_cast<double>(use.used_bytes - use.lasting_bytes);
  // A log that has outgrown its retention holds rounds that became final late, and keeps those for as long
  // again.
  const double room =
      static_cast<double>(use.free_bytes) - (log_bytes < kept_bytes ? kept_bytes - log_bytes : kept_bytes);
  if (room <= 0) return outlook;
  outlook.levels_off = log_per_s > 0;
  outlook.full_in = time_to_fill(room, lasting_per_s);
  return outlook;
}

}  // namespace grove
