#pragma once

#include <map>
#include <set>
#include <stop_token>

#include "protocol/collector/collector.h"

// What `grove retire` decides: docs/dev/gateway.md. It does no I/O, so the simulator retires as the API does.
namespace grove {

// Binding leases, by their incarnations.
using LeaseNumbers = std::set<std::uint64_t>;

LeaseNumbers leases_binding(const SensorSet& sensors, const Ledger& ledger);

struct RetiredLease {
  SegmentId segment = 0;
  std::size_t sensors = 0;
  Round closed_below = 0;
};
std::vector<RetiredLease> retired_among(const LeaseNumbers& leases, const Ledger& ledger);

// A gateway that is in reach would lose what it has just acknowledged, which a handover delivers.
struct LifeCheck {
  LeaseNumbers meant;
  bool is_forced = false;
  Micros asked_at = 0;
  JournalId named = 0;  // If a person has named one, the signs are all of that.

  bool means(const SignOfLife& sign) const;
  bool is_live(const SignOfLife& sign) const;
  // Whether its members that wait are to go on without the others.
  bool keeps(const SignOfLife& sign) const;
  std::optional<SegmentId> objection(std::span<const SignOfLife> signs) const;
  // A gateway that is stopped now must have been away too long to serve on if it returns out of reach.
  bool has_listened(std::span<const SignOfLife> signs, Micros now) const;
};

// What is left of a retirement. It spares a gateway that it did not mean, and one that has a copy left.
struct Retirement {
  SensorSet sensors;
  std::set<JournalId> journals;
  std::set<SegmentId> spared;  // Nobody there loses anything.
  std::map<SegmentId, KeepCopy> kept;
  bool is_named = false;

  bool ends_any() const { return is_named ? !journals.empty() : !sensors.empty(); }
  // Of a holder that it ends, and that has been heard after all.
  std::optional<SegmentId> objection(const LifeCheck& check, std::span<const SignOfLife> signs) const;
};

Retirement narrow_down(const SensorSet& sensors, const LifeCheck& check, std::span<const SignOfLife> signs);
// False unless that collector leads. Throws UserError.
bool propose(const Retirement& retirement, Collector& collector, const std::stop_token& withdrawal);

}  // namespace grove
