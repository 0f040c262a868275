#pragma once

#include <optional>
#include <vector>

#include "clients/gateway/leases/estate.h"
#include "clients/gateway/spool/spooled_lease.h"

namespace grove::gateway {

// What a lease leaves to the next: the rounds that it has not sealed, and which of their cells are filled. It
// travels through the collector as the note of a Bequest.
struct OpenRounds {
  struct Page {
    std::uint64_t number = 0;
    Bytes cells;

    GROVE_FIELDS(number, cells)
  };

  std::uint64_t cells_key = 0;  // The spool that has this key knows every cell, and needs no pages.
  Round sealed_below = 0;
  Round passed_below = 0;
  std::vector<SensorId> sensors;
  std::vector<Round> starts;  // Of those sensors.
  Round paged_from = 0;       // The pages tell of no round before this.
  std::vector<Page> pages;
  HoldBequest holds;
  Trailing<Estate> estate;               // Unless the lease has an heir.
  Trailing<DeliveryHistory> deliveries;  // Only after an estate.

  // With the held values, and the newest pages that fit. The lease must bind, and have all its readings
  // answered.
  static OpenRounds of(SpooledLease& lease, std::size_t max_bytes);
  // Adds what the successor needs after a restore to this lease, if that fits. There must be an estate.
  void add_deliveries(const SpooledLease& lease, std::size_t max_bytes);
  // The same as of() without held values, and whatever is unanswered.
  static OpenRounds cells_of(SpooledLease& lease, std::size_t max_bytes);
  // Nothing for an empty note. Throws MalformedInput.
  static std::optional<OpenRounds> from_note(ByteView note);
  Bytes note() const;

  // Lowers the next lease's starts to where it can tell which cells are empty, but not below `floor`. Returns
  // the first round that it may put into a row: earlier ones can only be supplemented.
  Round reopen(LeaseTerms& next, Round floor) const;

  GROVE_FIELDS(cells_key, sealed_below, passed_below, sensors, starts, paged_from, pages, holds, estate,
               deliveries)
};

}  // namespace grove::gateway
