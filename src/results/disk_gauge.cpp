#include "results/disk_gauge.h"

#include "io/storage/disk_space.h"
#include "model/campus/limits.h"
#include "store/manifest.h"

namespace grove {
namespace {

constexpr Micros samples_per_span = 60;
// Blocks are freed as whole files, so they hold somewhat more than the retention.
constexpr double retention_excess = 1.25;

// One resolution's bytes grow steadily, until retention frees as much as comes.
struct Growth {
  double bytes_per_s = 0;
  double lasts_s = 0;
};

Growth growth_of(double bytes_per_s, std::uint64_t bytes, Micros retention) {
  if (bytes_per_s <= 0) return {};
  const double kept_s = retention_excess * static_cast<double>(retention) / second;
  const double held_s = static_cast<double>(bytes) / bytes_per_s;
  // If it holds more than that, a backlog came at once, and may stay for a whole retention.
  return {bytes_per_s, held_s < kept_s ? kept_s - held_s : kept_s};
}

std::optional<Micros> time_to_fill(double room, std::array<Growth, 3> growths) {
  std::ranges::sort(growths, {}, &Growth::lasts_s);
  for (std::span<const Growth> rest = growths; !rest.empty(); rest = rest.subspan(1)) {
    double bytes_per_s = 0;
    for (const Growth& growth : rest) bytes_per_s += growth.bytes_per_s;
    if (room < bytes_per_s * std::min(rest.front().lasts_s, static_cast<double>(max_duration) / second))
      return static_cast<Micros>(room / bytes_per_s * second);
    if (rest.front().lasts_s * second > max_duration) break;
    room -= rest.front().bytes_per_s * rest.front().lasts_s;
  }
  return std::nullopt;
}

}  // namespace

DiskUse measure_disk(const std::filesystem::path& data_dir) {
  DiskUse use{.free_bytes = storage::room_left(data_dir)};
  for (const auto& entry : std::filesystem::recursive_directory_iterator(
           data_dir, std::filesystem::directory_options::skip_permission_denied)) {
    std::error_code is_no_file;  // A folder, or a file that has just been dropped.
    const std::uintmax_t size = entry.file_size(is_no_file);
    if (!is_no_file) use.used_bytes += size;
  }
  return use;
}

DiskUse measure_disk(const std::filesystem::path& data_dir, const store::Manifest& manifest) {
  DiskUse use = measure_disk(data_dir);
  const store::Levels levels(manifest.clock);
  for (const store::BlockInfo& block : manifest.blocks) {
    const std::size_t served = levels.resolutions_served(block.scope.level);
    if (served > 1) (served == 2 ? use.minute_bytes : use.hour_bytes) += block.bytes;
  }
  use.used_bytes = std::max(use.used_bytes, use.minute_bytes + use.hour_bytes);
  return use;
}

bool DiskGauge::is_due(Micros now) const {
  return samples_.empty() ||
         now - samples_.back().time >= (samples_.back().time - samples_.front().time) / samples_per_span;
}

DiskOutlook DiskGauge::add(Micros now, const DiskUse& use, const store::Retention& retention) {
  samples_.push_back({now, use});
  while (samples_.size() > 1 && now - samples_[1].time >= span) samples_.pop_front();
  const Sample& oldest = samples_.front();
  DiskOutlook outlook{use, now - oldest.time};
  if (outlook.measured_for < min_span) return outlook;

  const auto per_s = [&](std::uint64_t DiskUse::* bytes) {
    const auto gain = static_cast<double>(use.*bytes - std::min(use.*bytes, oldest.use.*bytes));
    return gain * second / static_cast<double>(outlook.measured_for);
  };
  const Growth hours = growth_of(per_s(&DiskUse::hour_bytes), use.hour_bytes, retention.hours);
  const Growth minutes = growth_of(per_s(&DiskUse::minute_bytes), use.minute_bytes, retention.minutes);
  outlook.growth_bytes_per_s = per_s(&DiskUse::used_bytes);
  const Growth rounds = growth_of(*outlook.growth_bytes_per_s - minutes.bytes_per_s - hours.bytes_per_s,
                                  use.used_bytes - use.minute_bytes - use.hour_bytes, retention.rounds);
  outlook.full_in = time_to_fill(static_cast<double>(use.free_bytes), {rounds, minutes, hours});
  outlook.levels_off = retention.rounds != never && rounds.bytes_per_s > 0 &&
                       rounds.lasts_s * second < static_cast<double>(outlook.full_in.value_or(never));
  return outlook;
}

}  // namespace grove
