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

std::vector<RetiredLease> retired_among(const LeaseNumbers& leases, const Ledger& ledger) {
  std::vector<RetiredLease> retired;
  for (const auto& [token, lease] : ledger.leases().ended()) {
    if (lease.state == LeaseState::retired && leases.contains(lease.incarnation))
      retired.push_back({lease.segment, lease.sensors.size(), ledger.closed_below(lease)});
  }
  return retired;
}

// A journal that asks for seats has lost nothing, and may be the successor.
bool LifeCheck::means(const SignOfLife& sign) const {
  if (named != 0) return true;
  return sign.incarnation ? meant.contains(*sign.incarnation)
                          : !sign.is_asking || (is_forced && meant.empty());
}

bool LifeCheck::is_live(const SignOfLife& sign) const {
  return means(sign) && sign.heard_at >= asked_at + news_travel_time;
}

bool LifeCheck::keeps(const SignOfLife& sign) const {
  return sign.survivors && sign.heard_at < asked_at + news_travel_time;
}

std::optional<SegmentId> LifeCheck::objection(std::span<const SignOfLife> signs) const {
  // Then it is those that are meant, and not a gateway that shares their segment.
  if (std::ranges::any_of(signs, [&](const SignOfLife& sign) { return keeps(sign); })) return std::nullopt;
  // Likewise for a silent holder. After an edit of its sensors, only the segment still names it.
  std::set<SegmentId> with_silent;
  for (const SignOfLife& sign : signs) {
    if (means(sign) && !is_live(sign)) with_silent.insert(sign.segment);
  }
  const auto live = std::ranges::find_if(signs, [&](const SignOfLife& sign) {
    return is_live(sign) && !sign.has_lost_copy && !with_silent.contains(sign.segment);
  });
  return live == signs.end() || is_forced ? std::nullopt : std::optional(live->segment);
}

bool LifeCheck::has_listened(std::span<const SignOfLife> signs, Micros now) const {
  const auto is_silent = [&](const SignOfLife& sign) {
    return (means(sign) || !sign.incarnation) && !is_live(sign);
  };
  return now - asked_at >= brief_absence || std::ranges::none_of(signs, is_silent);
}

Retirement narrow_down(const SensorSet& sensors, const LifeCheck& check, std::span<const SignOfLife> signs) {
  const auto is_kept = [&](const SignOfLife& sign) { return check.keeps(sign); };
  const auto stays = [&](const SignOfLife& sign) {
    return is_kept(sign) || !check.means(sign) ||
           (check.is_live(sign) && (sign.has_just_lost_copy || !check.is_forced));
  };
  // A journal is retired as a whole, so any of its leases speaks for the others.
  std::set<JournalId> staying_journals;
  for (const SignOfLife& sign : signs) {
    if (sign.journal != 0 && stays(sign)) staying_journals.insert(sign.journal);
  }
  Retirement left{.is_named = check.named != 0};
  std::set<SensorId> staying;
  std::vector<const SignOfLife*> ending;
  for (const SignOfLife& sign : signs) {
    if (stays(sign) || staying_journals.contains(sign.journal)) {
      if (is_kept(sign)) left.kept.emplace(sign.segment, *sign.survivors);
      if (!is_kept(sign)) left.spared.insert(sign.segment);
      sign.sensors.for_each([&](SensorId id) { staying.insert(id); });
    } else {
      ending.push_back(&sign);
    }
  }
  for (const SignOfLife* const sign : ending) {
    left.spared.erase(sign->segment);
    if (sign->journal != 0) left.journals.insert(sign->journal);
    // Naming them costs a journal that stays nothing, and they may be all that names this holder.
    sign->sensors.for_each([&](SensorId id) { staying.erase(id); });
  }
  // A journal without a lease has no sensors of its own to be named by.
  if (!left.journals.empty() && staying.size() >= sensors.size()) staying.clear();
  for (const SignOfLife& sign : signs) {
    if (sign.journal == 0 && stays(sign)) sign.sensors.for_each([&](SensorId id) { staying.insert(id); });
  }
  sensors.for_each([&](SensorId id) {
    if (!staying.contains(id)) left.sensors.append(id);
  });
  return left;
}

std::optional<SegmentId> Retirement::objection(const LifeCheck& check,
                                               std::span<const SignOfLife> signs) const {
  const auto live = std::ranges::find_if(signs, [&](const SignOfLife& sign) {
    const bool ends = sign.journal != 0 ? journals.contains(sign.journal) : sign.sensors.overlaps(sensors);
    return ends && check.is_live(sign);
  });
  return live == signs.end() || check.is_forced ? std::nullopt : std::optional(live->segment);
}

bool propose(const Retirement& retirement, Collector& collector, const std::stop_token& withdrawal) {
  std::set<JournalId> journals;
  for (const auto& [segment, copy] : retirement.kept) {
    if (journals.insert(copy.journal).second && !collector.propose_copy(copy, withdrawal)) return false;
  }
  return !retirement.ends_any() || collector.propose_expiry({.sensors = retirement.sensors,
                                                             .by_operator = true,
                                                             .journals = retirement.journals,
                                                             .only_journals = retirement.is_named},
                                                            withdrawal);
}

}  // namespace grove
