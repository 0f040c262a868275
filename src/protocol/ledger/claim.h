#pragma once

#include <optional>

#include "model/moments/lease.h"

namespace grove {

// A binding lease that a gateway has had.
struct FormerLease {
  std::uint64_t token = 0;  // 0 if there was none.
  std::uint64_t incarnation = 0;
  Micros granted_unix = 0;  // By the leader's clock.

  bool operator==(const FormerLease&) const = default;
  GROVE_FIELDS(token, incarnation, granted_unix)
};

// How a gateway asks for a new binding lease. It travels in the place of a goodbye's Bequest. The answer
// `forgotten` then means that no rival has the sensors, and that the gateway should ask again.
struct Claim {
  bool only_asks = false;  // It becomes a standby if another has the sensors, and is granted nothing.
  // A restore may have taken the log back to this lease, or to before it. The new one then replaces
  // whichever holder the log still knows.
  FormerLease former;

  // Nothing if the request is a goodbye, or has no claim.
  static std::optional<Claim> of(const Attach& attach, const Bequest& carrier);
  Bequest carrier() const;

  bool operator==(const Claim&) const = default;
  GROVE_FIELDS(only_asks, former)
};

}  // namespace grove
