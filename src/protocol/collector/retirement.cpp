#include "protocol/collector/retirement.h"

#include "protocol/brief_absence.h"

namespace grove {
namespace {

// News that comes this long after a request cannot have been on its way when the gateway was stopped.
constexpr Micros news_travel_time = 500 * millisecond;
static_assert(brief_absence > Trouble::repeat_period + 2 * news_travel_time);

}  // namespace

LeaseNumbers leases_binding(const SensorSet& sensors, const Ledger& ledger) {
  LeaseNumbers leases;
  for (const Leases::ByToken* some : {&ledger.leases().active(), &ledger.leases().off_track()}) {
    for (const auto& [token, lease] : *some) {
      if (lease.binding && lease.sensors.overlaps(sensors)) leases.insert(lease.incarnation);
    }
  }
  return leases;
}

bool LifeCheck::is_live(const SignOfLife& sign) const {
  return meant.contains(sign.incarnation) && sign.heard_at >= asked_at + news_travel_time;
}

std::optional<SegmentId> LifeCheck::objection(std::span<const SignOfLife> signs) const {
  const auto live =
      std::ranges::find_if(signs, [&](const auto& sign) { return is_live(sign) && !sign.has_lost_copy; });
  return live == signs.end() || is_forced ? std::nullopt : std::optional(live->segment);
}

bool LifeCheck::has_listened(std::span<const SignOfLife> signs, Micros now) const {
  const auto is_silent = [&](const SignOfLife& sign) {
    return meant.contains(sign.incarnation) && !is_live(sign);
  };
  return now - asked_at >= brief_absence || std::ranges::none_of(signs, is_silent);
}

Retirement narrow_down(const SensorSet& sensors, const LifeCheck& check, const Collector& collector) {
  Retirement left;
  std::set<SensorId> staying;
  for (const SignOfLife& sign : collector.signs_of_life(sensors)) {
    if (sign.survivor && !check.is_live(sign)) {
      left.kept.emplace(sign.segment, *sign.survivor);
    } else if (!check.meant.contains(sign.incarnation) || (check.is_live(sign) && sign.has_lost_copy)) {
      left.spared.insert(sign.segment);
    } else {
      continue;
    }
    sign.sensors.for_each([&](SensorId id) { staying.insert(id); });
  }
  sensors.for_each([&](SensorId id) {
    if (!staying.contains(id)) left.sensors.append(id);
  });
  return left;
}

bool propose(const Retirement& retirement, Collector& collector, const std::stop_token& withdrawal) {
  std::set<JournalId> journals;
  for (const auto& [segment, copy] : retirement.kept) {
    if (journals.insert(copy.journal).second && !collector.propose_copy(copy, withdrawal)) return false;
  }
  return retirement.sensors.empty() || collector.propose_expiry(retirement.sensors, withdrawal);
}

}  // namespace grove
