#include "protocol/collector/later_history.h"

#include <cstdlib>

namespace grove {
namespace {

// No clock has named a later one, and terms need room above it.
constexpr HistoryId last_credible_history = HistoryId{1} << 40;
// A bootstrap has no roll call, so its log counts as new for this long. Relays and gateways that are running
// have called by then.
constexpr Micros bootstraps_wait = 300 * second;

}  // namespace

HistoryId history_known_to(const GatewayReport& report) {
  if (const auto* const of_host = std::get_if<HostReport>(&report.content)) return of_host->roster.history;
  const auto& of_seats = std::get<SeatReport>(report.content);
  HistoryId known = of_seats.pass.history;
  for (const SeatedLease& lease : of_seats.leases) known = std::max(known, lease.order.history);
  return known;
}

bool must_outrank(HistoryId known, const Ledger& ledger, Micros unix_time) {
  const RollCall& roll_call = ledger.roll_call();
  const bool is_new = roll_call.is_open() || ledger.seats().awaits_gateways() ||
                      std::abs(unix_time - ledger.founded_unix()) < bootstraps_wait;
  return roll_call.history() != 0 && known > roll_call.history() && known <= last_credible_history && is_new;
}

}  // namespace grove
