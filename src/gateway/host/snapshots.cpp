#include "gateway/host/snapshots.h"

namespace grove::gateway {
namespace {

constexpr int snapshots_per_keeping = 24;
constexpr std::uint64_t least_freed_bytes = std::uint64_t{1} << 20;

}  // namespace

bool Snapshots::is_due(const JournalLimits& limits, Micros time) const {
  if (list_.empty()) return true;
  const Snapshot& last = list_.back();
  return bytes_ - last.bytes_before > 3 * last.size + limits.slack_bytes ||
         time - last.time > limits.kept_for / snapshots_per_keeping;
}

bool Snapshots::would_free_room(const Spool& spool) const {
  bool has_cargo = false;
  spool.for_each_lease([&](const SpooledLease& lease) { has_cargo |= lease.has_cargo(); });
  return !has_cargo && list_.size() == 1 && kept_bytes() > list_.back().size + least_freed_bytes;
}

void Snapshots::add(const Spool& spool, Micros time) {
  Snapshot& snapshot = list_.emplace_back(Snapshot{0, time, bytes_});
  spool.for_each_lease([&](const SpooledLease& lease) {
    const Round rows_end = std::max(lease.progress().passed_below, lease.rows().end_before(no_round));
    snapshot.cargo_ends[lease.token()] = {rows_end, lease.additions_end()};
    if (lease.terms().delivered_in) snapshot.delivered.push_back(lease.token());
  });
}

LogIndex Snapshots::start_for(const CargoReader& reader) const {
  LogIndex index = 0;
  for (const Snapshot& snapshot : list_) {
    for (const auto& [token, wish] : reader.wishes()) {
      const auto end = snapshot.cargo_ends.find(token);
      if (end != snapshot.cargo_ends.end() && !wish.from.has_reached(end->second)) return index;
    }
    index = snapshot.index;
  }
  return index;
}

std::optional<LogIndex> Snapshots::forget(Spool& spool, const JournalLimits& limits, Micros time) {
  const auto is_delivered = [&](const auto& end) {
    const SpooledLease* const lease = spool.find(end.first);
    return lease == nullptr ||
           (lease->delivered_below().has_reached(end.second) && lease->has_durable_answers());
  };
  const auto follows_only_old = [&](const Snapshot& snapshot) {
    const bool is_old =
        time - snapshot.time > limits.kept_for || bytes_ - snapshot.bytes_before > limits.kept_bytes;
    return is_old && std::ranges::all_of(snapshot.cargo_ends, is_delivered);
  };
  const auto end = std::ranges::find_if_not(list_, follows_only_old);
  if (end == list_.begin()) return std::nullopt;
  list_.erase(list_.begin(), std::prev(end));
  for (const std::uint64_t token : std::exchange(list_.front().delivered, {})) {
    if (SpooledLease* const lease = spool.find(token)) spool.forget(*lease);
  }
  return list_.front().index;
}

}  // namespace grove::gateway
