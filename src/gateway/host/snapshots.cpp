#include "gateway/host/snapshots.h"

#include "gateway/spool/forgotten.h"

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

// The copy may have a little more, from its first record to that snapshot.
void Snapshots::note_start(LogIndex first_record, Spool& spool) const {
  if (list_.empty() || first_record <= first_noted_record(spool)) return;
  const auto first = std::ranges::lower_bound(list_, first_record, {}, &Snapshot::index);
  note_cargo_starts(spool, first_record, (first != list_.end() ? *first : list_.back()).cargo_ends);
}

bool Snapshots::Snapshot::follows_only_delivered(const Spool& spool) const {
  return std::ranges::all_of(cargo_ends, [&](const auto& end) {
    const SpooledLease* const lease = spool.find(end.first);
    return lease == nullptr ||
           (lease->delivered_below().has_reached(end.second) && lease->has_durable_answers());
  });
}

void Snapshots::note_deliveries(const Spool& spool, HistoryId history, Micros now) {
  if (std::exchange(history_, history) != history) {
    for (Snapshot& snapshot : list_) snapshot.delivered_at = never;
  }
  auto next = std::ranges::lower_bound(list_, never, {}, &Snapshot::delivered_at);
  for (; next != list_.end() && next->follows_only_delivered(spool); ++next) next->delivered_at = now;
}

Snapshots::Trimming Snapshots::forget(Spool& spool, const JournalLimits& limits, Unbacked unbacked,
                                      Micros time) {
  Trimming done;
  const auto follows_only_old = [&](const Snapshot& snapshot) {
    const std::uint64_t later_bytes = bytes_ - snapshot.bytes_before;
    const bool is_old = time - snapshot.time > limits.kept_for || later_bytes > limits.kept_bytes;
    if (!is_old || !snapshot.follows_only_delivered(spool)) return false;
    done.awaits_backup =
        snapshot.delivered_at > unbacked.delivered_after && later_bytes <= unbacked.max_bytes;
    return !done.awaits_backup;
  };
  const auto end = std::ranges::find_if_not(list_, follows_only_old);
  if (end == list_.begin()) return done;
  list_.erase(list_.begin(), std::prev(end));
  for (const std::uint64_t token : std::exchange(list_.front().delivered, {})) {
    if (SpooledLease* const lease = spool.find(token)) forget_lease(spool, *lease);
  }
  done.first_needed = list_.front().index;
  return done;
}

}  // namespace grove::gateway
