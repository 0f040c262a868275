#include "nodes/api/restore_health.h"

#include <fmt/format.h>

#include "nodes/api/phrases.h"
#include "results/row_writer.h"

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

std::string some_gateways(const std::set<JournalId>& journals, const Ledger& ledger) {
  std::vector<std::string> gateways;
  gateways.reserve(journals.size());
  for (const JournalId journal : journals) gateways.push_back(gateway_text(journal, ledger));
  return some_of(gateways);
}

// Its successor's hosts may all have reported, so nothing else shows that it is missing.
std::optional<std::string> cost_of_unheard_remnants(const Ledger& ledger) {
  const std::set<JournalId> journals = ledger.seats().unheard_remnants(ledger.seat_view());
  if (journals.empty()) return std::nullopt;
  return fmt::format(
      "The gateway {} was retired after the backup, and no host has reported its journal. So `grove retire "
      "--unheard` gives up what it delivered after the backup, even in rounds that were final. Start the "
      "host "
      "that has that journal, or restore a newer backup.",
      some_gateways(journals, ledger));
}

std::string wait_for_unheard(const SensorSet& unheard, const Ledger& ledger) {
  const Campus& campus = *ledger.campus();
  std::set<SegmentId> segments;
  unheard.for_each([&](SensorId id) { segments.insert(campus.sensors[id].segment); });
  const std::string wait = fmt::format(
      "Since a restore or an override, rounds wait for {} of {}, which a gateway that is away may have had. "
      "{} every gateway's host that has run since the backup, even one that has left. {} Apply the newest "
      "campus before that.",
      counted(unheard.size(), "sensor"), some_of(names_of(segments, campus.segments)),
      ledger.seats().unheard().awaits_person()
          ? "Meanwhile their gateways keep their readings, and new senders are refused. Start"
          : "Start their senders, and",
      cost_of_unheard_remnants(ledger).value_or(
          "If none is missing, `grove retire --unheard` ends the wait and loses nothing."));
  std::erase_if(segments,
                [&](SegmentId id) { return ledger.seats().has_heard_gateway_in(id, ledger.seat_view()); });
  if (segments.empty()) return wait + " A gateway has reported for each of these segments.";
  return fmt::format("{} No gateway has reported for {}.", wait,
                     some_of(names_of(segments, campus.segments)));
}

// Grove cannot tell a machine that merely missed a new key from one that the key was meant to shut out.
std::optional<std::string> wait_for_keys(const SensorSet& unheard, const Ledger& ledger) {
  const Campus& campus = *ledger.campus();
  std::set<SegmentId> segments;
  unheard.for_each([&](SensorId id) { segments.insert(campus.sensors[id].segment); });
  for (const SeatBook::Key key : ledger.seats().awaited()) {
    if (ledger.seats().accounts().at(key).heard_in != ledger.roll_call().history())
      segments.insert(key.segment);
  }
  std::erase_if(segments, [&](SegmentId id) {
    return id >= campus.segments.size() || campus.segments[id].key_generation == 0;
  });
  if (segments.empty()) return std::nullopt;
  return fmt::format(
      "Since a restore, a gateway that left {} before its key was replaced may be needed, and cannot report "
      "without the new one. If you trust its machine, list it in the campus again, apply that and install "
      "its bundle, or give it the segment's new folder.",
      some_of(names_of(segments, campus.segments)));
}

std::string describe_gap(SeatBook::Key key, RoundRange rounds, const Ledger& ledger) {
  const auto time_of = [&](Round round) {
    return time_text(ledger.clock().start_of(round) / second * second);
  };
  const auto& segments = ledger.campus()->segments;
  return fmt::format(
      "the readings of {} that the gateway {} acknowledged for rounds {} to about {} ({} to {})",
      key.segment < segments.size() ? segments[key.segment].name : "a later segment",
      gateway_text(key.journal, ledger), rounds.first, rounds.end - 1, time_of(rounds.first),
      time_of(rounds.end));
}

std::string wait_for_gaps(const Ledger& ledger) {
  std::vector<std::string> gaps;
  for (const auto& [key, rounds] : ledger.gaps().all()) gaps.push_back(describe_gap(key, rounds, ledger));
  return fmt::format(
      "Since a restore, rounds wait for you: the backup lacks readings that are no longer in their gateways' "
      "journals. Results may lack {}. Restore a newer backup, or give them up with `grove retire "
      "--accept-loss`, whose --dry-run lists them all.",
      some_of(gaps));
}

}  // namespace

std::string gateway_text(JournalId journal, const Ledger& ledger) {
  const auto entry = ledger.journals().all().find(journal);
  if (entry == ledger.journals().all().end() || entry->second.gateway.empty()) return gateway_id(journal);
  return fmt::format("{} (\"{}\")", gateway_id(journal), entry->second.gateway);
}

std::string gateway_id(JournalId journal) { return fmt::format("{:016x}", journal); }

std::vector<std::string> costs_of_accepting_loss(const Ledger& ledger) {
  std::vector<std::string> costs;
  for (const auto& [key, rounds] : ledger.gaps().all()) {
    costs.push_back(fmt::format("This gives up {}, as far as neither the backup nor its journal has them.",
                                describe_gap(key, rounds, ledger)));
  }
  return costs;
}

std::vector<std::string> restore_waits(const Ledger& ledger) {
  const Campus& campus = *ledger.campus();
  std::vector<std::string> waits;
  if (ledger.roll_call().awaits_edit() && ledger.seats().unheard().awaits_person())
    waits.emplace_back(
        "Since a restore, rounds wait for `grove apply`: sensors or relays were changed after the backup.");
  std::set<SegmentId> segments;
  std::set<JournalId> journals;
  for (const SeatBook::Key key : recalled_accounts(ledger)) {
    segments.insert(key.segment);
    journals.insert(key.journal);
  }
  if (!segments.empty()) {
    waits.push_back(fmt::format(
        "Since a restore, rounds wait for a gateway that served {} after the backup. Start it with its "
        "spool, even "
        "if it had left for good. If that is lost, `grove retire --segment {}` gives up its readings, and so "
        "does `grove retire --gateway {}`.",
        some_of(names_of(segments, campus.segments)),
        segments.size() == 1 ? campus.segments[*segments.begin()].name : "NAME",
        gateway_id(*journals.begin())));
  }
  const SensorSet unheard = ledger.seats().unheard_sensors(ledger.seat_view());
  if (!unheard.empty()) waits.push_back(wait_for_unheard(unheard, ledger));
  if (std::optional<std::string> wait = wait_for_keys(unheard, ledger)) waits.push_back(std::move(*wait));
  if (!unheard.empty() && !ledger.seats().due().empty()) {
    waits.push_back(
        fmt::format("Since a restore, rounds wait until the gateway {} has reported for all its segments. "
                    "Start its hosts and "
                    "their relays. `grove retire --unheard` gives up what it has for the others.",
                    some_gateways(ledger.seats().due(), ledger)));
  }
  if (ledger.seats().doubts_gateway_without_sensors(campus))
    waits.emplace_back(
        "Since a restore, rounds wait for a gateway that has spoken only through segments without sensors. "
        "Run "
        "`grove apply` with the newest campus. If Grove has that already, any edit ends the wait.");
  if (!ledger.gaps().all().empty()) waits.push_back(wait_for_gaps(ledger));
  return waits;
}

std::optional<std::string> note_on_later_gateways(const SensorSet& sensors, const Ledger& ledger) {
  const SeatBook& seats = ledger.seats();
  if (!seats.awaits_gateways()) return std::nullopt;
  const std::vector<SeatBook::Key> meant = seats.accounts_for(sensors, ledger.seat_view());
  const auto has_any = [&](std::uint64_t token) {
    return ledger.leases().find(token)->sensors.overlaps(sensors);
  };
  std::set<SegmentId> segments;
  JournalId journal = 0;
  for (const auto& [key, account] : seats.accounts()) {
    if (std::ranges::none_of(account.leases, has_any) || std::ranges::binary_search(meant, key)) continue;
    segments.insert(key.segment);
    journal = key.journal;
  }
  if (segments.empty()) return std::nullopt;
  return fmt::format(
      "A gateway of {} has reported since the restore, and is left alone. If that is lost too, run this "
      "command again, or `grove retire --gateway {}`.",
      some_of(names_of(segments, ledger.campus()->segments)), gateway_id(journal));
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
  std::vector<std::string> costs{fmt::format(
      "This gives up what any gateway of {} that has not reported since the restore has acknowledged. If one "
      "returns, it writes those readings to a file.",
      some_of(names_of(segments, campus.segments)))};
  if (auto cost = cost_of_unheard_remnants(ledger); cost && journals.empty())
    costs.push_back(std::move(*cost));
  return costs;
}

}  // namespace grove
