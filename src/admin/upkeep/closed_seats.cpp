#include "admin/upkeep/closed_seats.h"

#include <fmt/format.h>

#include "admin/upkeep/stored_ledger.h"
#include "io/storage/backup.h"

namespace grove {
namespace {

namespace fs = std::filesystem;

// A restore is the remedy for a log that cannot be read.
std::optional<Ledger> later_history(const fs::path& run, const fs::path& restored) {
  const fs::path copy = restored / "replaced";
  std::optional<Ledger> ledger;
  try {
    if (history_of(end_of_log(run).term) > history_of(end_of_log(restored).term)) {
      copy_log({&run, 1}, copy, 0);
      ledger = stored_ledger(copy);
    }
  } catch (const std::runtime_error&) {
    ledger.reset();
  }
  remove_all(copy);
  return ledger;
}

// The first round of those of its seats that follow none in the backup.
Round first_new_round(const Lease& lease, const Ledger& backup) {
  const Seating& seating = *lease.seating;
  SensorSet known;
  if (const auto account = backup.seats().accounts().find({lease.segment, seating.journal});
      account != backup.seats().accounts().end() && !account->second.leases.empty())
    known = backup.leases().find(account->second.leases.back())->sensors;
  Round first = no_round;
  seating.seats.for_each([&](SensorId id, const Seat& seat) {
    if (!known.contains(id) && !seat.rounds.empty()) first = std::min(first, seat.rounds.first);
  });
  return first;
}

}  // namespace

void require_no_closed_seats(const fs::path& restored, const fs::path& run) {
  const std::optional<Ledger> later = later_history(run, restored);
  if (!later) return;
  const Ledger backup = stored_ledger(restored);
  // What a log that began with nothing has saved is lost to any restore.
  if (later->founded_unix() != backup.founded_unix()) return;
  const Leases& leases = later->leases();
  for (const Leases::ByToken* some : {&leases.active(), &leases.off_track(), &leases.ended()}) {
    for (const auto& [token, lease] : *some) {
      if (!lease.seating || lease.seating->order.history <= backup.roll_call().history()) continue;
      const Round first = first_new_round(lease, backup);
      if (first >= backup.final_below()) continue;
      throw UserError(
          fmt::format("after an earlier restore the gateway of \"{}\" got rounds {} to {}, which are final "
                      "in this backup, so "
                      "what it acknowledged in them would no longer count. Nothing was changed: keep the "
                      "replicas as they "
                      "are, or use a backup made since that restore. With --force, those readings go to its "
                      "undelivered.csv",
                      later->campus()->segments[lease.segment].name, first, backup.final_below() - 1));
    }
  }
}

}  // namespace grove
