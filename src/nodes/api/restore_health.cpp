#include "nodes/api/restore_health.h"

#include <fmt/format.h>

#include "nodes/api/phrases.h"

namespace grove {
namespace {

// Those that only the log which the restore replaced had leases of.
std::vector<SeatBook::Key> recalled_accounts(const Ledger& ledger) {
  std::vector<SeatBook::Key> keys;
  std::ranges::copy_if(ledger.seats().awaited(), std::back_inserter(keys), [&](SeatBook::Key key) {
    return key.segment < ledger.campus()->segments.size() &&
           !ledger.seats().accounts().at(key).holds_rounds();
  });
  return keys;
}

}  // namespace

std::vector<std::string> restore_waits(const Ledger& ledger) {
  const Campus& campus = *ledger.campus();
  std::vector<std::string> waits;
  std::set<SegmentId> segments;
  for (const SeatBook::Key key : recalled_accounts(ledger)) segments.insert(key.segment);
  if (!segments.empty()) {
    waits.push_back(fmt::format(
        "Since a restore, rounds wait for a gateway that served {} after the backup. Start it with its "
        "spool, even "
        "if it had left for good. If that is lost, `grove retire --segment {}` gives up its readings.",
        some_of(names_of(segments, campus.segments)),
        segments.size() == 1 ? campus.segments[*segments.begin()].name : "NAME"));
  }
  segments.clear();
  const SensorSet unheard = ledger.seats().unheard_sensors(ledger.seat_view());
  unheard.for_each([&](SensorId id) { segments.insert(campus.sensors[id].segment); });
  if (!segments.empty()) {
    waits.push_back(
        fmt::format("Since a restore or an override, rounds wait for {} of {}, which a gateway that is away "
                    "may have had. Start "
                    "their senders, and every gateway's host that has run since the backup. If none is "
                    "missing, `grove retire --unheard` "
                    "ends the wait and loses nothing.",
                    counted(unheard.size(), "sensor"), some_of(names_of(segments, campus.segments))));
    if (const std::size_t count = ledger.seats().unsure_count(); count > 0)
      waits.back() +=
          fmt::format(" Waiting for that so far, after a restart: {}.", counted(count, "gateway"));
  }
  return waits;
}

std::vector<std::string> costs_of_ending_restore_waits(const SensorSet& sensors,
                                                       const std::set<JournalId>& journals,
                                                       const Ledger& ledger) {
  const Campus& campus = *ledger.campus();
  std::set<SegmentId> segments;
  sensors.for_each([&](SensorId id) {
    if (ledger.seats().unheard().has(id)) segments.insert(campus.sensors[id].segment);
  });
  for (const SeatBook::Key key : recalled_accounts(ledger)) {
    if (journals.contains(key.journal)) segments.insert(key.segment);
  }
  if (segments.empty()) return {};
  return {fmt::format(
      "This gives up what any gateway of {} that has not reported since the restore has acknowledged. If one "
      "returns, it writes those readings to a file.",
      some_of(names_of(segments, campus.segments)))};
}

}  // namespace grove
